# Restart loops from old disks exceeded the byte allowance

Fixed in part. **Found by** a model that reviewed the reserves.

**Cause.** If both ends start from snapshots, each start equals an ordinary one. Only a coordinator with an empty disk postponed early handshakes.

**Fix.** Every new coordinator process postpones them until it has the ledger.

Simulated, with 3 clinics, a standby, the built-in model's allowance and hourly rounds. All nodes restart from one snapshot whenever the ledger runs:

| | Starts in an hour | Share of the allowance | First start |
|---|---|---|---|
| Before | 76 | 538% | 1 s |
| After | 20 | 34% | 127 s |
| After, with certificates ten minutes old | 21 | 95% | 72 s |

**Cost.** That wait follows every simultaneous restart of the coordinator and its witnesses, as after a power failure. It grows with the round interval and falls with the model's size.

**Still open.** The wait is at most a tenth of the certificate's age, so that a new network starts at once. Postponed handshakes from ever newer snapshots have no reserve either.

**Tests.** `test_restart_loop_of_all_nodes_from_old_disks_stays_within_the_allowance`. The expected failure is in `tests/known_issues/test_allowance_overruns.py`.
