# `token revoke` on a stopped coordinator wrote nothing

**Found by.** A tester (a model).

**Symptom.** For a token that was created on another machine, the command reported an unconfirmed revocation. The token still worked once this coordinator was active.

**Cause.** The cutoff was written only for a name in this machine's file.

**Fix.** Unless the ledger has answered, the cutoff is written for any name.

**Cost.** A mistyped name leaves a cutoff, which affects no later token.

**Test.** `tests/enrolment/test_credentials.py`
