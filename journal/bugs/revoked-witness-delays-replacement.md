# A revoked witness kept its replacement out for minutes

**Found by.** A failure of `tests/enrolment/test_deployment.py` in CI, which a model traced.

**Symptom.** A revoked witness reached a standby without a ledger copy first. After the takeover, its replacement was still missing.

**Cause.** The second key of a name was refused, and a refused node backs off for up to 300 s.

**Fix.** The second key's connection waits, and is served as soon as the first is closed or found invalid. Each key has at most one waiting connection.

**Cost.** The coordinator's log, and no longer the witness's, says that it waits.

**Test.** `tests/ledger/test_replication.py`
