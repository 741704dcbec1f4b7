# A restored clinic can delete a new API token

**Status.** Open.

**Found by.** A model's final check.

**Cause.** A token created before the join cannot see the ledger's cutoff, which a fast clock dated in the future.

**Not fixed.** The order would have to be independent of the clock. The removal is now logged with its remedy.

**Test.** `tests/known_issues/test_restored_state.py`, an expected failure.
