# `token revoke` promised a connection after `leave`

**Found by** a tester (a model).

**Symptom.** On a clinic that had left, the command said that the clinic would send the revocation once it was connected.

**Cause.** The message assumed a temporary outage.

**Fix.** It says that such a clinic needs a new `join`. The command cannot tell whether a stopped clinic has left, so it always states the condition.

**Test.** `tests/enrolment/test_token_revocations.py`
