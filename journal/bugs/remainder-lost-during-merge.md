# A remainder that was recorded as lost during a merge broke a ledger rule

Found by a tester (a model) that read the code. It was reproduced in the coordinator's state machine only, because the window is one repair pass.

- **Symptom:** A deferred remainder has had no copy for 8 rounds. A copy returns, a merge plan adds it, and the copy is lost again before the next repair pass. That pass commits `remainder_lost`, and the merge's `version_committed` raises `RuleViolationError`.
- **Cause:** Repair dropped the remainder without regard to running merges.
- **Fix:** Repair records the loss of a saved remainder only while no lineage of its expert merges.
- **Cost:** The record, and the release of the remainder's other blob, wait for a pass without such a merge.
- **Test:** `test_remainder_that_a_running_merge_adds_is_not_recorded_as_lost` in `tests/coordinator/test_deferred_remainders.py`.
