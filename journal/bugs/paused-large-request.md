# A large request to a paused clinic was saved after a 409

**Found by** a tester (a model), in [the earlier fix](refused-delta-saved-later.md). A 1 MB delta waited at a paused clinic while its retry got 409 at another.
The first request was then saved.

**Cause.** A request's arrival time was that of the last received data. A body above the receive window goes on arriving once the process reads again.

**Fix.** A connection's first request is dated to the TCP handshake, which also covers a delayed TLS handshake. A later one is dated to the previous response,
unless its body has at most 32 kB and it has no `Expect` header.

**Cost.** After a 409, a new request for that delta gets one 503 if it uses a connection that has been idle since before the refusal, and the small-body exception does not apply.

**Test.** `test_body_that_waited_for_the_receive_window_does_not_make_its_request_new`. On the cluster the first request gets 503, and nothing is saved.
