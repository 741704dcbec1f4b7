# A retried revocation was confirmed before its commit

**Found by.** A tester, which is a model.

**Symptom.** A cut-off coordinator answered a revocation with 503, and its retry as if the key were revoked. The key worked after the failover.

**Cause.** The retry was answered from the state in memory, which runs ahead of the ledger.

**Fix.** Earlier work on 0.2.0 made every 404 and 409 wait for a commit. With the coordinator cut off, both requests now get 503. Token revocations take the same path.

**Test.** `tests/coordinator/test_confirmed_refusals.py`
