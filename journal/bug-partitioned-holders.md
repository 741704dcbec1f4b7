# Two holders without peer links stop training

Open. A model found it while testing or reviewing 0.1.0. No fix has been tried.

If two holders of the shared parts reach the coordinator but no peer, rounds close without contributions, and a restarted clinic stays at `catching_up`.

The holders still count as live. The exact cause has not been located.

The expected failure is `tests/known_issues/test_partitioned_holders.py`.
