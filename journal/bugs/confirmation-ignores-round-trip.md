# Distant holders were never confirmed

**Found by** a tester (a model).

**Symptom.** With round trips of 650 to 750 ms and no fault, `leave` never ended, and a rollback was refused.

**Cause.** The timeout of a holder's confirmation did not include its round trip.

**Fix.** Each holder's timeout now includes its own. In one cluster run each, the clinic left after 9 s and the rollback succeeded.

**Cost.** A silent holder delays the operation by one more round trip.

**Unchanged.** The status's wait for a commit, and the wait before a further peer is asked to store the shared parts, use the same timeout without a round trip. They were not measured on such links.

**Test.** `tests/coordinator/test_holder_confirmation.py`.
