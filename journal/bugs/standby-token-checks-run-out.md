# A standby refuses scoped tokens after many requests

**Found by** a tester (a model).

**Symptom.** With the defaults and 4 clinics, a standby answered 222 rapid scrapes with a `monitor` token, and then 503 for the remaining 90 s of the run.
The active coordinator kept answering.

**Cause.** Each request needs a confirmation by the witnesses, which draws on the byte allowance.

**Fix.** The answer for a name has a lease, which ends with the active coordinator's own. A revocation of that name is confirmed only after it, and a successor already waits that long.
A cache without that wait would [accept a revoked token](inactive-coordinator-accepts-revoked-token.md). If either coordinator is of 0.2.0, each request is confirmed as before.

**Measured** on 4 clinics: 1,500 of 1,500 scrapes got 200. After a revocation during a pause of the standby, 50 of 50 got 401, also with 0.2.0 at either end.

**Failed attempt.** The lease alone left 20 of 230 scrapes in a simulated hour refused on 3 clinics, because a source gets only half of the optional bytes. Renewals have a fixed rate, so they
are now exempt from that (8 refused), and may use half of `reconnect_bytes` (none).

**Cost.** `token revoke` takes up to 30 s if a standby has just checked that name.

**Test.** `tests/deterministic/test_standby_token_checks.py`.
