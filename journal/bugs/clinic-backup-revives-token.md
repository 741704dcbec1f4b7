# A clinic's backup revived its revoked API tokens

**Found by.** A model, while it fixed [the coordinator's tokens](revoked-api-token-revived.md).

**Symptom.** After a restore of the clinic's directory from before a `token revoke`, the token worked again.

**Cause.** Only that directory had the revocation.

**Fix.** The clinic commits each revocation as `token_revoked` with its name, and gets them all before each `Welcome`. Both of its processes keep them in memory, so a
full disk or a file restored under the running node revives nothing, and predictions need no coordinator. Tokens are still created in the file alone, so those of 0.1.0 work.

**Cost.** Until its first `Welcome`, a clinic answers scoped tokens with 503. It could not predict then anyway, but its metrics now need the main token.
`token revoke` exits with 1 until the ledger confirms it. Each revoked name adds about 10 bytes and its length to each reconnection.

`peermoe serve` accepted such a token until [a later change](../enrolment.md#identifiers-instead-of-times).

**Test.** `tests/enrolment/test_clinic_tokens.py`
