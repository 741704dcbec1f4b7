# A clinic's backup revives its revoked API tokens

**Status.** Open.

**Found by.** A model, while it fixed [the coordinator's tokens](bug-revoked-api-token-revived.md).

**Symptom.** After a restore of the clinic's directory from before a `token revoke`, the token works again.

**Cause.** Only that directory has the revocation.

**Not fixed.** A copy in `state` would be lost with the machine. The revocation must go into the ledger, which needs a message from the clinic, a record, and a refusal of scoped tokens
at a restored clinic until it has read them. That was not attempted, for lack of time.

**Test.** `tests/known_issues/test_stale_credentials.py`, an expected failure.
