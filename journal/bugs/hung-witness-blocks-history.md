# A witness with a hung disk blocked the copy of the history

**Found by.** A tester, which is a model.

**Symptom.** A coordinator with an empty disk answered 503 for old records and late retries, although four witnesses had the history.

**Cause.** It asked the witnesses in turn without a timeout, and the hung one still answered probes.

**Fix.** Each call has a timeout of 10 s, after which that witness is backed off.

**Test.** `tests/coordinator/test_history_copier.py`. Both reproductions pass on a cluster.
