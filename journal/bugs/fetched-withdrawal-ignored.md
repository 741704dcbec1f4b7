# A recovery counted a witness whose withdrawal it had just read

Found by a tester (a model), as a regression of [reading other coordinators' claims](split-claims-block-recovery.md). After several faults, the coordinator started
with an empty witness whose invitation the standby had withdrawn, and a saved contribution was lost.

The other machine's withdrawals applied only after the epoch's first commit. They now also apply when a key is checked. On the tester's cluster,
the coordinator then waited for the real witness. That wait is the only cost.

Test: `test_a_withdrawal_that_is_read_from_another_machine_invalidates_a_local_claim`.
