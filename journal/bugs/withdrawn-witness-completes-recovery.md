# A withdrawn witness completed a recovery, and displaced the real one

**Found by.** A model's final check.

**Symptom.** A restored coordinator accepted a withdrawn `--recover` token. That witness took the real one's connection. With the real one off, it counted as the
last of all witnesses, so the ledger started without the only copy of a confirmed `token_revoked`, and the token worked again.

**Cause.** A recovery took the vote from an unenrolled key, but still counted its answer. Two keys of one name took turns, whichever had the log.

**Fix.** The coordinator applies its claims to the adopted log, in memory. If a key that took part is then neither enrolled nor validly claimed, it refuses the key,
releases the lease, and repeats the recovery. A voter that answers keeps its connection against any other key.

**Cost.** One more recovery. A start that needs a replacement succeeds only on the machine that accepted its `join`. If that machine is lost, repeat `invite --recover` and `join`.

**Rejected.** Judging keys by the coordinator's own copy: a backup's claims would then refuse the real witness.

**Test.** `tests/enrolment/test_withdrawn_witnesses.py`
