# Old disks in a domain with most witnesses lost records

**Found by** a model that read the recovery's proof. Three witnesses of one domain committed while the other two were away, and were then restored from a snapshot. The next epoch counted as proven, and lacked those records.

**Cause.** No witness outside the domain had the batch, so the restore looked like a restart.

**Fix and cost.** [A commit spans two domains](../recovery-proof.md#a-domain-with-most-witnesses) if the witnesses are in three. With two domains the bug remains, and `tests/known_issues/test_ledger_limits.py` shows it.

**Tests.** `test_domain_with_a_majority_commits_nothing_that_its_old_disks_would_lose` and the three after it in `tests/ledger/test_recovery_proof.py`, and `OldFoundersSchedule` in `tests/deterministic/test_domain_disks.py`.
