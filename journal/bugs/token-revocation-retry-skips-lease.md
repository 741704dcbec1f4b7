# A repeated `token revoke` reported no token while a standby still accepted it

**Found by** a tester, which is a model.

**Symptom.** `token revoke` was interrupted while it waited for the lease of a partitioned standby. Its repeat answered at once that no token has the name, and the standby still answered that token with 200.

**Cause.** `not_found` was raised before the waits for the commit and the leases.

**Fix.** Every name with a cutoff waits for both. The answer is still `not_found`, as scripts expect.

**Cost.** A repeat can take up to 30 s.

**Test.** `test_retry_of_an_interrupted_revocation_waits_for_the_lease_of_a_standby`, on real processes. It fails on those of 0.2.1.
