# A standby's setting deleted checkpoints

Suspected by a tester (a model), and confirmed by reading the code, not on a cluster. A standby with a smaller `checkpoint_days` deleted the older checkpoints at its first round.

A coordinator that has been a standby now deletes at most one checkpoint for each that it creates. One that starts without finding an active coordinator applies its own setting, as before.

Test: `test_standby_with_a_shorter_retention_keeps_the_number_of_checkpoints` in `tests/coordinator/test_retention.py`.
