# An inactive coordinator accepts a revoked API token

**Status.** Open.

**Found by.** A model, while it fixed [the coordinator's tokens](bug-revoked-api-token-revived.md).

**Symptom.** A coordinator that missed a revocation, and cannot reach the ledger, answers that token's requests for what it has locally, such as `/metrics`.

**Cause.** It checks its own copy of the ledger, and cannot tell whether that is stale.

**Failed attempt.** Refusing scoped tokens until the ledger is reached hid the dashboard's alarm in the outage that it reports. Any refusal has that effect, because a valid and a
revoked token look the same in that copy.

**Test.** `tests/known_issues/test_stale_credentials.py`, an expected failure.
