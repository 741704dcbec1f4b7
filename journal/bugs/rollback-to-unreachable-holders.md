# A rollback committed on unreachable holders

**Found by** a tester (a model). With hourly rounds, both holders of a released version were paused, or cut off from their peers. A rollback to the release answered 200, and 8 of 8 healthy clinics stopped predicting.

**Cause.** The rollback accepted any holder with a lease. An idle lease outlasts a pause, and an isolated clinic keeps its lease.

**Fix.** Isolated clinics are neither holders nor sources for a rollback. Once it could commit, each chosen holder must answer a request. An answer counts for the rest of the command,
so that a loaded network need not answer all at once.

**Measured.** Both cases answer 503, and 0 of 8 clinics stop.

**Cost.** One round trip, and 360 bytes for each holder, again in each attempt for one that has not answered.

**Second fix.** The coordinator learns of a cut between peers only from their failed transfers, so between rounds it could be unknown. Four random clinics now send a request to the
holders, and two of them must reach a holder of each version (one, if the network has at most two other clinics). A cut-off prober fails only that attempt.

**Rejected.** Requiring both holders would refuse a rollback that works, where the cut-off one cannot be replaced.

**Cost.** Four calls that list the holders, and up to 2 s for each attempt. A prober of 0.2.0 counts as having reached all of them.

**A second cause**, found by the test with one cut-off holder: the other holder never loaded the version. It planned to derive it from deleted steps, and no source was left to answer `not_found`.
A holder now falls back to its own package after any failed download of steps.

**Still open.** Both holders can fail between the probes and the first download. Closing that needs every clinic to prefetch the target before the commit. That was not tried: the slowest
clinic would delay the withdrawal of a bad model. Predicting with the withdrawn weights meanwhile would be a wrong answer.

**Tests.** `tests/deterministic/test_rollback_holders.py`. The expected failure is `tests/known_issues/test_undetected_isolation.py`.
