# A refused delta was saved later

**Found by** a tester (a model), with a slow uplink at one clinic and a partition at another. A client got 409 and rebased its delta, as documented.
An earlier request was then saved, and the delta counted twice.

**Cause.** A clinic let any open request override a recorded refusal, also one from before the record whose close it had not seen. And a clinic passed
on another clinic's refusal as a 409 without a new record, so that 409 did not end submissions that had begun in between.

**Fix.** Only a request that certainly arrived after the record overrides it ([the rules](../../docs/protocol.md#save)). Where the coordinator has answered
the request's declaration before the record, the ledger's order decides. Otherwise the clinic compares ages,
and takes the request's from the kernel, so that a pause does not make it look new. Any other submission ends with 503, and
every 409 has its own record.

**Rejected.** A permanent refusal needs no clock, but breaks the promise that a new request is checked again. A redirect with the record's sequence
needs clients that repeat a POST. Recording the refusal of every unknown base number made
`test_backlog_of_declarations_drains_within_the_allowance` miss its 120 s, so only the next 64 numbers are recorded.

**Cost.** A recorded 409 takes 0.5 s longer, and a request whose order is unknown gets 503 and must be repeated. A clinic cannot tell a new request from an
earlier one that a proxy delivers after the 409 on a connection that it keeps open.

**Test.** `tests/clinic/test_refusal_order.py` and `tests/http_api/test_arrival_time.py`. On clusters, both schedules now save the delta at most once.
