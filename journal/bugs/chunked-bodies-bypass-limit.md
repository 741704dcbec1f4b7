# Chunked bodies bypassed the memory limit

**Found by.** A tester, which is a model.

**Symptom.** Large chunked requests were read concurrently.

**Cause.** The limit went by `Content-Length`.

**Fix.** 0.2.0 had already fixed it. 16 bodies of 30 MB added 102 MB when chunked, and 80 MB otherwise.

**Test.** `test_large_chunked_bodies_are_read_one_at_a_time` in `tests/serving/test_predictor.py`
