# Clinics that do not train filled the shared sample

Found by a model reviewer. With a sample of 4 among 8 clinics, of which half did not train, 5 of 20 rounds changed the shared parts.

**Cause.** The sample was drawn from all live clinics. **Fix.** Clinics that train and have at least five notes are drawn first, and the others only fill a sample that has room. The same case then changed them in 20 of 20 rounds.

**Test.** `tests/coordinator/test_shared_sample.py`.
