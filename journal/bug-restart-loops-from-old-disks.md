# Restart loops from old disks exceeded the byte allowance

Fixed in part. **Found by** a model that reviewed the reserves.

**Cause.** If both ends start from snapshots, each start equals an ordinary one. Only a coordinator with an empty disk postponed early handshakes.

**Fix.** A new coordinator process postpones them until it has the ledger, unless its disk is intact and its certificate under ten minutes old.

**Failed attempt.** At first the clinic did not count postponed handshakes, and a loop with intact disks used 113% of a tiny allowance. They now have a burst of their own.

Simulated, with 3 clinics, a standby, the built-in model's allowance and hourly rounds. All nodes restart from one snapshot whenever the ledger runs:

| | Share of the allowance in an hour |
|---|---|
| Before | 538% |
| After | 57% |
| After, with certificates ten minutes old | 96% |

**Cost.** A wait, of about two minutes in that network, follows every simultaneous restart of the coordinator and its witnesses, as after a power failure. It grows with the round interval and falls with the model's size.

**Still open.** The wait is at most a tenth of the certificate's age, so that a new network starts at once. Postponed handshakes from ever newer snapshots have no reserve either.

**Tests.** `test_restart_loop_of_all_nodes_from_old_disks_stays_within_the_allowance`. The expected failure is in `tests/known_issues/test_allowance_overruns.py`.
