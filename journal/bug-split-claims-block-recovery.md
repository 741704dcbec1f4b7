# Claims on two coordinators block a recovery

**Status.** Open in part.

**Found by** a tester (a model).

**Symptom.** Two lost witnesses were replaced, with one `invite --recover` on each coordinator's machine. Neither coordinator started. After a new `join` at the
first machine, the witness logged that its next attempt would follow in 562 s.

**Cause.** Since [the fix for withdrawn witnesses](bug-withdrawn-witness-completes-recovery.md), a coordinator refuses a key that neither the log nor one of its own
claims has. Inactive coordinators do not exchange claims. The refused handshakes used the witness's burst, and its new key inherited the stored counts.

**Fixed so far.** A certificate that is newer than the stored counts discards them, so the new `join` starts the ledger. The refusal says that all tokens must come from one machine.

**Not fixed.** An exchange of claims between inactive coordinators needs a new connection between them, and was not attempted. Undoing the check would again let a recovery lose a committed record.

**Tests.** `test_new_certificate_discards_the_counts_of_its_predecessor`, and the expected failure in `tests/known_issues/test_split_claims.py`.
