# A standby refuses scoped tokens after many requests

**Status.** Open.

**Found by** a tester (a model).

**Symptom.** With the defaults and 4 clinics, a standby answered 222 rapid scrapes with a `monitor` token, and then 503 for the remaining 90 s of the run.
The active coordinator kept answering.

**Cause.** Each request needs a confirmation by the witnesses, which draws on the byte allowance.

**Not attempted.** A lease for the standby would remove that cost, but `token revoke` would have to wait for its expiry. A cache without that wait would
[accept a revoked token](bug-inactive-coordinator-accepts-revoked-token.md).

**Test.** `tests/known_issues/test_standby_token_checks.py`, an expected failure.
