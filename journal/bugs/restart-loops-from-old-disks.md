# Restart loops from old disks exceeded the byte allowance

Fixed in part. **Found by** a model that reviewed the reserves.

**Cause.** If both ends start from snapshots, each start equals an ordinary one. Only a coordinator with an empty disk postponed early handshakes.

**Fix.** A new coordinator process postpones them until it has the ledger.

**Failed attempt.** At first the clinic did not count postponed handshakes, and a loop with intact disks used 113% of a tiny allowance. They now have a burst of their own.

Simulated, with 3 clinics, a standby, the built-in model's allowance and hourly rounds. All nodes restart from one snapshot whenever the ledger runs:

| | Share of the allowance in an hour |
|---|---|
| Before | 538% |
| After | 57% |
| After, with certificates ten minutes old | 96% |

**Cost.** A wait, of about two minutes in that network, follows every simultaneous restart of the coordinator and its witnesses, as after a power failure. It grows with the round interval and falls with the model's size.

## New certificates

**Cause.** The wait was a tenth of the certificate's age, and none in its first ten minutes, so that a new network starts at once.

**Fix.** To a clinic, a loop from one snapshot appears as an ever longer downtime. Its handshakes stay early for a multiple of that downtime beyond 10 s, so the number of
restarts grows with the logarithm of the loop's duration. The multiple follows from the allowance: 1.2 for the built-in model, and 0.003 for 20 MB experts.

| Simulated as above, with new certificates | Share of the allowance |
|---|---|
| Built-in model, 3 clinics | 75% |
| The smallest models that `init` accepts for 3 and for 5 clinics | 81%, 98% |
| 200 kB a clinic, or experts of about 15 kB, for 300 s | 122%, and 429% before |

On a new cluster of 3 clinics, four minutes of that loop had 7 starts and cost 345 kB, against 22 starts and 948 kB before.

**Cost.** A new network whose nodes were all down for a minute waits another minute, at most as long as an older one.

**Failed attempt.** Without a limit of one period, a tiny network with short rounds did not resume within two minutes of a loop's end.
Raising the multiple's largest exponent from 1.6 to 2.2 or 3.25 left the last row at 104% or 101%.

**Still open.** A smaller allowance does not cover the restarts of the first 10 s and those of the logarithm. No node can tell the first from ordinary restarts,
which must not wait. Postponed handshakes from ever newer snapshots have no reserve either; one such simulated loop used 81%.

**Tests.** The two `test_restart_loop_` cases in `tests/deterministic/test_allowance_liveness.py`. The expected failure is in `tests/known_issues/test_allowance_overruns.py`.
