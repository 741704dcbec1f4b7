# After a takeover, a round waited for work that was not due

**Found by.** A tester, which is a model.

**Symptom.** After a rollback and a takeover in one round, the round was still saving after 40 s, although no clinic had anything to save.
After a takeover in a round's closing phase, it waited until its deadline for a cut-off clinic that had withdrawn.

**Cause.** A new coordinator expects every contribution whose author is not on the head, which includes those that a rollback has retired.
Their authors considered them saved, and said nothing. A clinic also reported only once that it cannot serve a merge.

**Fix.** In a new session, a clinic withdraws what it has already saved if it is assigned again, and repeats what it cannot serve.
Cost: one short message for each.

**Test.** `tests/deterministic/test_round_stalls.py`, `tests/faults/test_takeover_after_rollback.py`. Both reproductions pass on a cluster.
