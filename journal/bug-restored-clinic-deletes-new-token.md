# A restored clinic can delete a new API token

**Status.** Open.

**Found by.** A model's final check.

**Cause.** A token created before the join cannot see the ledger's cutoff, which a fast clock dated in the future.

**Why the join cannot keep it.** Take a backup B that has a token of the name, and clock readings t < c. These histories leave the same token file and the same ledger:

1. `revoke` at c, with the clock ahead. Restore B, and rotate the name at t. The new token should work.
2. With the clinic stopped, rotate the name at t, and take backup C. Restore B, `revoke` at c, and restore C. The new token
   [must be refused](bug-repeated-token-revocation-skipped.md).

In both, the rotation and the revocation start from B, and neither sees the other. So counters or lists of digests are equal too, and only the clock orders them.
Any rule that keeps the token in 1 revives a revoked one in 2. The alternative is to refuse `token create` before the join, which 0.1.0 permits.
The removal fails closed, and is logged with its remedy.

**Test.** `tests/known_issues/test_restored_state.py`, an expected failure.
