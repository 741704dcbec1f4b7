# A rollback kept the withdrawn merges' clipping bound

**Found by** a tester (a model), as a suspicion. It was reproduced on the ledger's state and the merge rule, not on a cluster.

**Symptom.** Four merges in which a whole cohort diverges raise its typical norm from 1 to 81. A rollback restores the weights but not that norm, which
only halves in each merge. An oversized delta is then cut to 121 instead of 3, and the bound is back in the seventh merge. If the withdrawn merges had
lowered the norm instead, ordinary deltas are clipped for some merges. Nothing is lost or counted twice.

**Cause.** The ledger's state has one `norm_history` for each lineage, and none for its earlier or released versions.

**Fix.** Each version stores the history, and `version_rolled_back` restores it. Cost: 11 bytes a version in each snapshot.

**Failed attempt.** The same change was withdrawn once. `test_reconnections_of_all_nodes_stay_within_a_tiny_allowance[5]` then used 100.7% of the allowance instead of 84%. With a reserve of 141 bytes a version
instead of 130 it used 84% and 99.8% on two commits, and with 150 again 100.7%. The test passes with it, and the reserve of 130, since the restart loops were bounded more tightly.
A reserve of 141 would refuse the smallest documented network.

**Rejected.** Clearing the history at a rollback would leave the next lone delta without a bound.

**Test.** `tests/ledger/test_state.py`. A second tester confirmed it on a cluster.

**Versions of 0.1.0** have no history in the state, so a rollback to one still kept the bound: a delta entered with norm 20 instead of 0.9. The coordinator now reads
the target's merge from the archive, through any empty versions and rollbacks, and puts its `norm_history` into `version_rolled_back`. Filling the state at the upgrade instead would
depend on where a replay starts. The history is cleared only if the first release, which recorded none, merged the target, or if the archive lacks the record: an urgent rollback
must not wait rounds for that copy. Cost: one lookup for each lineage. Tests: `tests/ledger/test_legacy_history.py`, and `tests/upgrade/test_rollback_norm_history.py` on a cluster.
