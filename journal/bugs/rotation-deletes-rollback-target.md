# Rotation deleted a rollback's target

Found by a tester (a model). A rollback to the oldest checkpoint waited for the day's first round, whose close deleted that checkpoint. The rollback answered 404.

Rotation did not know of waiting rollbacks. It now skips a release for 30 s after a rollback to it last had to wait; a later round deletes it.

Test: `test_rotation_keeps_the_target_of_a_waiting_rollback` in `tests/coordinator/test_retention.py`.
On a cluster, the same request then answered 200.
