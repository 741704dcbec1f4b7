# The access log showed complete downloads as abandoned

Found by a model that ran the tests with random stalls in the nodes. A streamed download of weights was logged with status 499 and no size, although the client had all of it.

A client closes its connection after the last byte, which cancels a handler that has not returned yet. The handler now records that it has streamed the whole response,
and the log then shows 200 and the size. It costs one dictionary lookup for each request.

On three clinics with 2 MiB experts and stalls of up to 10 ms, 191 of 300 complete downloads were logged as 499 before the fix, and none after it.

Test: `tests/http_api/test_streamed_access_log.py`.
