# A return to an earlier release served a fit that nobody had compared

**Found by.** A tester (a model), on a cluster.

**Symptom.** A clinic lost its disk while its export was wrong. After `promote good`, it got 57 of 300 notes right under that name, against 216 as approved.

**Cause.** The gate skips a return by the release's name, but the ledger kept only each clinic's last adoption. The clinic fitted the release again, and any digest was accepted.
Promoting the present release once more, as after a trial at some clinics, did the same.

**Fix.** The ledger keeps each clinic's digest of a replaced promotion until the release is deleted. The clinic adopts that model or reports `approval_lost`.
Only a promotion that names a clinic which already has the release drops the digest. Comparing the return instead was rejected: a clinic without its disk has nothing to compare with.

**Cost.** About 80 bytes of snapshot, before compression, for each clinic and replaced release. A clinic that cannot repeat the fit stays at its present release, or answers 503, until the operator acts.

**Tests.** `tests/clinic/test_return_after_disk_loss.py`, `tests/coordinator/test_releases.py`, `tests/enrolment/test_approval.py`.
