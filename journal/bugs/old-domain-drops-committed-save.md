# A domain with old disks dropped a committed save

**Found by** a tester (a model). Three witnesses of one domain and two of another committed a save. The domain was restored from a snapshot while the two were paused, and the next epoch
started without the save. Reading the code also suggested that two coordinators could acquire one epoch. Both are real, and a superseded coordinator could commit again too.

**Cause.** Every quorum allowed for one old disk, and a domain has three.

**Fix and cost.** See [the recovery's proof](../recovery-proof.md). In the tester's scenario, status now names the two paused witnesses, and the epoch starts with the save once they resume.

**Tests.** `tests/ledger/test_recovery_proof.py`, and `test_domain_disks.py` and `test_unproven_recovery.py` in `tests/deterministic`.
