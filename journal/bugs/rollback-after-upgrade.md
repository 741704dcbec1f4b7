# After the upgrade, `rollback --round` kept the wrong weights

Found by a tester (a model). Release 0.1.0 paused after round N and rolled back to N-3. After the upgrade, `rollback --round N` was confirmed and served round N-3.

The ledger trusted `is_after_round` and `changes_cohorts`, which the records of 0.1.0 lack. Replay now derives both, from the round's state and from the moves that
follow a rollback (`ledger/legacy.py`). `Version.round` keeps the value of 0.1.0, because `audit` compares it with that release's snapshots.

Cost: a snapshot of 0.1.0 does not say when a round closed. If it contains a rollback that no later merge dates, `--round` refuses that one round. If clinics have ever
changed cohorts and a release exists, it also refuses the earlier ones. Releases stay available, and the refusal ends with the retention window.

Test: `tests/upgrade/test_released_rollbacks.py`.
