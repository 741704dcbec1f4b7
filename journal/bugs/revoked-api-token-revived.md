# A failover or restore revived a revoked API token

**Found by.** A tester, which is a model.

**Symptom.** A token that was revoked at the active coordinator worked after a standby took over. After a restore from an older backup, a revoked `admin` token deleted a release.

**Cause.** Each machine had only its own file of scoped tokens, and a revocation just removed the entry.

**Fix.** The ledger has `token_created` and `token_revoked`. A revocation is a cutoff time for a name, so it also covers a token that only another
machine's file has. The active coordinator merges its file into the ledger, which keeps the tokens of 0.1.0 working.

**Cost.** A coordinator without any copy of the ledger answers scoped tokens with 503. A revocation from before the upgrade left no record, so the changelog has a step for standbys.

**Failed attempt.** Refusing scoped tokens after every start until the ledger is reached hid the dashboard's alarm in the outage that it reports. An inactive
coordinator therefore checked its own copy. That was [another bug](inactive-coordinator-accepts-revoked-token.md), as were [a clinic's tokens](clinic-backup-revives-token.md).

**Test.** `tests/enrolment/test_credentials.py` takes every kind of credential through a failover, a restart and a restore. `tests/upgrade/test_released_credentials.py` starts with tokens of 0.1.0.
