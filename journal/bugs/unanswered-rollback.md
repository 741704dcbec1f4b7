# A rollback request got no answer

**Found by** a tester (a model), once, in [a fault run](../final-check.md) on 6c604dc. The request left no ledger record. It was not reproduced.

**Probable cause.** That commit waited 120 times 0.5 s for two reachable holders of every version, and then answered 503. The run's client had a timeout
of 60 s, so it could never receive that answer. A rollback is all or nothing, so one that never had its holders leaves no record. The run's logs are not
in the repository, so a fault of the coordinator at that moment cannot be excluded.

**Change.** None in the product: `peermoe rollback` waits 900 s, beyond the coordinator's limit. The API page now states the waits.

**Test.** `tests/coordinator/test_rollback_request.py` checks that the request ends with 503 within the command's timeout. It passes without a change.
