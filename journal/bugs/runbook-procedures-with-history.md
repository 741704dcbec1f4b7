# Runbook procedures failed on a host with a history

**Found by.** A tester, which is a model.

**Symptom.**

| Procedure | Cause | Fix |
|---|---|---|
| `--recover` on a host that `--replace` had moved | Its old claim had the name with another key. | Claims of revoked keys are ignored, and the ledger checks a member's name once it runs. |
| Repeated `--recover` | Claims were resolved in directory order, so an abandoned one could revoke the running witness. | The newest invitation goes first, and voids the older ones. |
| A witness on another witness's former host | `join` refused the old certificate's name. | It makes a new key, if the old witness is revoked. |
| `join` after the initial export was deleted | It verified the export again. | Only a first `join` does. |
| A revoked name, invited again, got 409 | Its retired contribution had used the head as its base, and no merge followed. | That head gets an empty version between rounds. |

**Cost.** One more retained version number for each such head.

**Test.** `tests/enrolment/test_credentials.py`, `tests/enrolment/test_registrar.py`, `tests/enrolment/test_replacement.py` and `tests/coordinator/test_revocation.py`
