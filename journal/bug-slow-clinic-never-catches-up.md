# A slow clinic never catches up

**Found by.** A tester, which is a model.

**Symptom.** With 20 MB experts and back-to-back rounds, a rural clinic neither caught up nor contributed in the 114 rounds after a pause of 33 s.

**Cause.** A clinic keeps the last 16 steps of an expert. Beyond that it downloads the whole expert, and if 16 more merges commit meanwhile, the next
download is whole again. The refresh core shows this with rounds of 0.7 s. It catches up with the tester's 1.65 s, so that run probably had a further cause.

**Open.** A fix needs holders to keep the steps that follow a running download, or rounds that wait for it. Neither was attempted.

**Test.** `test_clinic_catches_up_after_a_pause` in `tests/known_issues/test_slow_downlinks.py`, an expected failure
