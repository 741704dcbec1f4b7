# A failed request's path was logged

**Found by.** A tester, which is a model.

**Symptom.** With a damaged token file, a request whose path held a name put that name into the log.

**Cause.** The handler for unexpected errors logged the path. Earlier work on 0.2.0 made a damaged token file an ordinary refusal, but any other exception still logged it.

**Fix.** The API and the enrolment listener log only the route's pattern.

**Test.** `tests/http_api/test_anonymous_clients.py`
