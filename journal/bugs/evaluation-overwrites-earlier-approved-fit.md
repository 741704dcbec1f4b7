# Evaluating an earlier approved release replaced its approved fit

**Found by.** A tester (a model), on a cluster whose export had changed since the approval.

**Symptom.** After `evaluate --fleet --release good`, the uncompared return to `good` under-triaged 34 of 50 urgent notes instead of 16.

**Cause.** An evaluation fitted every release again, unless the clinic served or prepared it at that moment.

**Fix.** A manifest records that it has been served, and an evaluation scores that fit. A manifest of format 1 has no such record, and is always kept.

**Cost.** None.

**Tests.** `tests/clinic/test_equal_release_weights.py`.
