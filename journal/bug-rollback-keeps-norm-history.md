# A rollback keeps the withdrawn merges' clipping bound (open)

**Found by** a tester (a model), as a suspicion. It was reproduced on the ledger's state and the merge rule, not on a cluster.

**Symptom.** Four merges in which a whole cohort diverges raise its typical norm from 1 to 81. A rollback restores the weights but not that norm, which
only halves in each merge. An oversized delta is then cut to 121 instead of 3, and the bound is back in the seventh merge. If the withdrawn merges had
lowered the norm instead, ordinary deltas are clipped for some merges. Nothing is lost or counted twice.

**Cause.** The ledger's state has one `norm_history` for each lineage, and none for its earlier or released versions.

**Failed attempt.** Storing the history with each version, and restoring it in `version_rolled_back`, passed this bug's test. It added 11 bytes a version to each
snapshot. `test_reconnections_of_all_nodes_stay_within_a_tiny_allowance[5]` then used 100.7% of the allowance instead of 84%. With a reserve of 141 bytes a version
instead of 130 it used 84% and 99.8% on two commits, and with 150 again 100.7%. That step was not explained, so the change was withdrawn: exceeding the allowance is the worse bug.

**Rejected.** Clearing the history at a rollback would leave the next lone delta without a bound.

**Test.** The expected failure is `tests/known_issues/test_rollback_norm_history.py`.
