# A saved delta was refused after a split

**Found by** a tester (a model), without a fault. A split gives the same weights a second number. A retry on that number got 200 at first, and 409
once the base had left the state. The rebased delta counted twice.

**Cause.** The state identified a base by its digest, and the history by its number.

**Fix.** `ledger/delta_history.py` has one rule for both. The history's index has deltas by base digest, and also versions, rollbacks and retirements.
The index's format is unreleased, and is rebuilt at the upgrade. The same change refuses a saved delta with another `base_digest`, which got 200, and
lets another clinic save a delta that `revoke` has retired.

**Cost.** One more index entry for each version, and up to four lookups for a retry on a pruned base.

**Test.** `tests/coordinator/test_delta_outcomes.py`. On a cluster of 24 clinics, retries on both numbers at three clinics kept the receipt after nine merges,
a restart of the coordinator, the loss of its disk, and a rollback.
