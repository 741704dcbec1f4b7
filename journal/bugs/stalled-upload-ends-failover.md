# A stalled upload ended the client's failover

**Found by.** A tester, which is a model.

**Symptom.** After a 35 s outage in the middle of a body, the client raised 400 and never asked the second clinic.

**Cause.** The body's timeout was reported as `bad_request`.

**Fix.** It is 503 `body_timeout`, a status that released clients repeat too; 408 would have needed a new client. The client also repeats a reverse
proxy's 408. On a cluster, the call now returns its 200 predictions.

**Cost.** aiohttp never wakes the reader of a malformed chunk, so that also gets 503 after 30 s.

**Test.** `tests/http_api/test_api_server.py`, `tests/clinic/test_client_failover.py`
