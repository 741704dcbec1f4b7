# A save could skip the crash point `author.after_upload`

**Found by** a model that ran `tests/faults/test_crash_points.py` with random stalls in the nodes. It failed in 1 of 5 runs.

**Symptom.** The armed author answered 201 instead of crashing.

**Cause.** Holders report to the coordinator and to the author. A receipt that overtakes their replies cancels the upload before its crash point.

**Fix.** A receipt that ends a running upload reaches that point too. It costs nothing.

**Test.** `tests/clinic/test_upload_crash_point.py`
