# `revoke` ended the witness majority, and a revoked witness blocked a start

**Found by.** Testers, which are models.

**Symptom.** With two of five witnesses offline, revoking a third stopped training, and no replacement could join. Separately, a coordinator never started while a revoked witness and its replacement both ran.

**Cause.** Nothing counted the remaining witnesses. A starting coordinator knew no revoked keys, so the two keys of one name kept displacing each other's connection.

**Fix.** A revocation, or a `join` that replaces a connected witness, first polls the others, and gets `majority_required` unless a majority of voters answers.
A starting coordinator refuses the keys that its own copy has revoked. Without a copy, a connection is kept for 15 s against another key, so that a recovery can end and reveal the revocation.

**Cost.** A stolen witness cannot be revoked until a majority of the others runs. Its clinic can.

**Test.** `tests/enrolment/test_credentials.py`
