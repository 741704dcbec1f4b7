# A released blob hid the step with its digest

**Found by** a model that repeated `tests/faults/test_local_model.py` with random stalls in the nodes. It failed in 19 of 30 runs.

**Symptom.** A clinic that was 12 merges behind downloaded 11 steps and then the whole package, although every holder had all 12 steps.

**Cause.** A released blob stays in the blob store until the next write, and needs its access key meanwhile, because it may be a contribution. That check
covered the digest on the whole node, so it also refused the public copy in `checkpoints/` or in a release.

**Fix.** For a restricted digest, a request without the key skips only the blob store. With the same stalls, 12 of 12 readers then caught up by steps.

**Cost.** None.

**Test.** `tests/blobs/test_access.py`
