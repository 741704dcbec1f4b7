# Idle connections occupied the listeners

**Found by.** A tester, which is a model, for enrolment; a model's review for the node and peer ports.

**Symptom.** 256 idle TCP connections made `join` fail. The other listeners kept any number of them.

**Cause.** At its limit the enrolment listener refused the newest connection. The others had no limit, and the API no timeout either.

**Fix.** Every listener bounds the connections that have not authenticated. At the limit, the host with the most loses its oldest, so a new client always gets in.

**Cost.** The API checks the token of a connection's first request twice. A flood from a client's own address can still evict it before it has authenticated.

**Test.** `tests/enrolment/test_credentials.py`, `tests/transport/test_endpoint.py` and `tests/http_api/test_anonymous_clients.py`
