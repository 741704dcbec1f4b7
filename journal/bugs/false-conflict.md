# A new request got another clinic's 409

**Found by** a tester (a model), also under random load. A request joined the running upload of an earlier one with the same delta, and got
`conflicting_contribution` although its identity was unused.

**Cause.** Only a request that opened while the submission was asking for holders could override a recorded refusal, and any other got that refusal's code.

**Fix.** The arrival time of each request decides, at any stage ([the related fix](refused-delta-saved-later.md)). An inherited refusal is never a 409.

**Test.** `test_only_a_later_request_continues_the_submission`. On the cluster the new request is saved.
