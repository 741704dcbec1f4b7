# With little free space, `export --offline` wrote rolled-back weights

**Found by** a tester, which is a model.

**Symptom.** With 28 MiB free during a rollback, the export succeeded, and all 13 changed tensors were the withdrawn ones.

**Cause.** The record of the rollback is a cached file, and no cache uses the last 32 MiB. The index of the withdrawn weights stayed.

**Fix.** When that record cannot be written, the clinic deletes an index with withdrawn versions, which needs no space, and writes no such index again. Without an index, the export now names that cause; it said `corrupt_blob`, also for the intact state of 0.1.0.

**Cost.** No offline export of `latest` until the clinic has space for the restored weights.

**Test.** `tests/enrolment/test_served_bounds.py`
