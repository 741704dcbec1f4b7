# Refused reads used up a clinic's request tokens

**Found by.** A tester, which is a model, while checking the failover across cohorts.

**Symptom.** After 150 s of polling with `min_versions` above all 64 heads, the clinic's first API contribution got 503.

**Cause.** Each repeat asked the coordinator for all 64 heads, at 26 kB of tokens.

**Fix.** The delay before a repeat grows with the square of the number of experts. A new session repeats at once.

**Test.** `tests/serving/test_local_model.py`
