# Claims on two coordinators blocked a recovery

**Found by** a tester (a model).

**Symptom.** Two lost witnesses were replaced, with one `invite --recover` on each coordinator's machine. Neither coordinator started. After a new `join` at the
first machine, the witness logged that its next attempt would follow in 562 s.

**Cause.** Since [the fix for withdrawn witnesses](withdrawn-witness-completes-recovery.md), a coordinator refused a key that neither the log nor one of its own
claims had. The refused handshakes used the witness's burst, and its new key inherited the stored counts.

**Fix.** Before a recovery refuses a key, it reads the other coordinators' claims from their enrolment listeners, and checks them against the adopted log like its own.
It reads them again at the key's 1st, 2nd, 4th, ... refusal. A certificate that is newer than the stored counts discards them.

**Cost.** One HTTPS request to each coordinator for each read. Such a recovery waits for the timeout of a coordinator that does not answer.

**Tests.** `tests/enrolment/test_split_claims.py` and `test_new_certificate_discards_the_counts_of_its_predecessor`.
