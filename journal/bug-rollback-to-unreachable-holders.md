# A rollback committed on unreachable holders

**Found by** a tester (a model). With hourly rounds, both holders of a released version were paused, or cut off from their peers. A rollback to the release answered 200, and 8 of 8 healthy clinics stopped predicting.

**Cause.** The rollback accepted any holder with a lease. An idle lease outlasts a pause, and an isolated clinic keeps its lease.

**Fix.** Isolated clinics are neither holders nor sources for a rollback. Once it could commit, each chosen holder must answer a request. An answer counts for the rest of the command,
so that a loaded network need not answer all at once.

**Measured.** Both cases answer 503, and 0 of 8 clinics stop.

**Cost.** One round trip, and 360 bytes for each holder, again in each attempt for one that has not answered.

**Still open.** The coordinator learns of a cut between peers only from their failed transfers, so between rounds it can be unknown. Both holders can also fail right after the commit.
A trial download would narrow that window, but not close it. Closing it needs every clinic to prefetch the target before the commit, which has not been tried.
Predicting with the withdrawn weights meanwhile would be a wrong answer.

**Tests.** `tests/deterministic/test_rollback_holders.py`. The expected failure is `tests/known_issues/test_undetected_isolation.py`.
