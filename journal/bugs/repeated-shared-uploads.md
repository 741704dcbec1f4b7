# Repeated uploads of the shared parts exceed the byte allowance (open)

**Found by.** A tester, which is a model.

**Symptom.** With 5 clinics, shared parts of 12.5% of the model and full disks, a round used 11.3% to 12.0% of a full exchange.

**Cause.** `_commit_weights` uploads the file to up to five candidates, but only one upload is reserved. A holder refuses only after it has received all bytes.

**Fix.** None was attempted, for lack of time. Each further upload could require available bytes.

**Test.** `tests/known_issues/test_repeated_shared_uploads.py`
