# A standby's setting deleted checkpoints

Suspected by a tester (a model), and confirmed by reading the code, not on a cluster. A standby with a smaller `checkpoint_days` deleted the older checkpoints at its first round.

A coordinator that has been a standby now deletes at most one checkpoint for each that it creates.

A tester (a model) then showed on a cluster that a standby still deleted them if it restarted, or started while no coordinator ran, because only its memory had that role.
A standby's configuration can equal the first coordinator's. So a machine now records in its state directory that its setting is authoritative: once an epoch starts there with no more
checkpoints than the setting allows, and until it follows another coordinator. The same steps now delete nothing (`tests/faults/test_checkpoint_setting.py`).
The cost is that a value which is lowered together with an upgrade from 0.1.0, or with the loss of the state directory, leaves the surplus to `release NAME --delete`.

Test: `test_standby_with_a_shorter_retention_keeps_the_number_of_checkpoints` in `tests/coordinator/test_retention.py`.
