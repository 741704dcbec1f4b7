# A holder with a hung disk blocked merges

**Found by.** A tester, which is a model.

**Symptom.** Saved contributions stayed unmerged, although each had a healthy holder.

**Cause.** The hung holder answered probes, so its peers kept waiting for its blobs.

**Fix.** 0.2.0 had already fixed it. A download of a small blob [asks the next holder](late-clinics.md) after about 1 s without a byte. With an `fsync`
verified to hang for 25 s, all 16 contributions were merged within 2 s of the resume.

**Limit.** The hung clinic reads small blobs on its writer's thread, and contributes nothing until its disk returns.

**Test.** `tests/deterministic/test_hung_disk.py`
