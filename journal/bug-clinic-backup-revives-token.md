# A clinic's backup revived its revoked API tokens

**Found by.** A model, while it fixed [the coordinator's tokens](bug-revoked-api-token-revived.md).

**Symptom.** After a restore of the clinic's directory from before a `token revoke`, the token worked again.

**Cause.** Only that directory had the revocation.

**Fix.** The clinic commits each revocation as `token_revoked` with its name, and gets them all before each `Welcome`. Both of its processes keep them in memory, so a
full disk or a file restored under the running node revives nothing, and predictions need no coordinator. Tokens are still created in the file alone, so those of 0.1.0 work.

**Cost.** Until its first `Welcome`, a clinic answers scoped tokens with 503. It could not predict then anyway, but its metrics now need the main token.
`token revoke` exits with 1 until the ledger confirms it. Each revoked name adds about 10 bytes and its length to each reconnection.

**Open.** `peermoe serve` contacts no node. On a restored directory whose clinic has not joined since, nothing can tell it of the revocation. The expected failure is in `tests/known_issues/test_stale_credentials.py`.

**Why `serve` cannot refuse it.** A full restore leaves the same files whether or not a revocation followed the backup, and `serve` must work with every node off.
So it gives the same answer in both cases. To refuse the revoked token, it would have to refuse every valid scoped token of a restored directory too.

**Rejected.** A copy in `state` would be lost with the machine.

**Test.** `tests/enrolment/test_clinic_tokens.py`
