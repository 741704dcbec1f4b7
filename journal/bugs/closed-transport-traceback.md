# A "TCPTransport closed" traceback in a node's log

**Found by.** A model, in one log, without a reproduction.

**Cause.** A node that stops, or evicts an anonymous connection, cancels the task that accepts it. If that is still in `connect_accepted_socket`, uvloop
closes the transport without `connection_lost`. aiohttp then answered the request on it, logged the RuntimeError, and kept the handler.
The first guess, a client that disconnects during the response, is a case that aiohttp handles. The original log was not available for comparison.

**Fix.** The acceptor calls `connection_lost` itself. It costs nothing.

**Test.** `test_connection_that_is_cancelled_during_its_setup_leaves_no_handler` in `tests/http_api/test_anonymous_clients.py`. The window is two
iterations of the event loop, and was not reproduced on a cluster.
