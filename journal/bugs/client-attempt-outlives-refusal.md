# The client's first attempt saved a delta after a 409

**Found by.** A tester, which is a model.

**Symptom.** With one clinic's packets dropped for 21 s, the client raised the other's 409. Its first attempt then got 201, so the rebased delta counted twice.

**Cause.** Attempts ran on after their call had ended.

**Fix.** The end of a call resets their connections, and one that connects later sends nothing.

**Test.** `tests/clinic/test_client_failover.py`
