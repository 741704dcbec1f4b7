# A replacement witness voted as a founding one

**Found by.** A tester (a model).

**Symptom.** The coordinator was restored from a backup that preceded the first `join`, and two lost witnesses were replaced with plain invitations. The ledger started
without the only witness that had a confirmed `token_revoked`, and the token worked again.

**Cause.** That coordinator knew of no earlier host, so `join` marked both empty logs as voters.

**Fix.** The recovery checks each voter's key against the adopted log. If the name has had another key, it is repeated without that vote. For a log that lacks the
enrolments, it also counts at most one voter without any promise, once another has one.

**Cost.** One more recovery in that case. A first start that was interrupted between the promises may need all five witnesses. Once the ledger runs, such a replacement's key is revoked,
and it needs `invite` and `join` again, after `revoke` of the lost witness.

**Failed attempt.** Counting no voter with an empty log also refused starts with one old disk, which `tests/ledger/test_replication.py` requires.

**Test.** `tests/enrolment/test_recovered_witnesses.py` and `tests/ledger/test_replication.py`
