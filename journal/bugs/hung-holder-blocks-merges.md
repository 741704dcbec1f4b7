# A holder with a hung disk blocked merges

**Found by.** A tester, which is a model.

**Symptom.** Saved contributions stayed unmerged, although each had a healthy holder.

**Cause.** The hung holder answered probes, so its peers kept waiting for its blobs.

**Fix.** 0.2.0 had already fixed it. With an `fsync`
verified to hang for 25 s, all 16 contributions were merged within 2 s of the resume. Which change did it is not isolated: the tests also
pass without the hedging of small downloads, and were not seen to fail.

**Limit.** The hung clinic reads small blobs on its writer's thread, and contributes nothing until its disk returns.

**Test.** `tests/deterministic/test_hung_disk.py`
