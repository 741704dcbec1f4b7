# A repeated revocation at a clinic missed a rotated token

**Found by.** A model's final check.

**Symptom.** `token revoke` on an older backup succeeded, and a newer backup revived the name's current token.

**Cause.** A name with a cutoff and no token counted as a repeated command.

**Fix.** Every revocation writes a later cutoff. Each repeat costs one ledger record.

**Test.** `tests/enrolment/test_token_revocations.py`
