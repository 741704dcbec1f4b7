# Directed schedules after the byte limiter

**Problem.** With the limiter, eight hourly directed schedules missed their time limits. None lost data or exceeded the allowance. Their model has 72 experts of 256 kB,
so a clinic earns 315 bytes a second. Each schedule restarts every node, and a new process has no tokens.

| Schedule | Cause | Change |
|---|---|---|
| `wipe_holders_after_zero_count` | No spare tokens for a minute, so no status read was confirmed | Fixed in the product: one read in an interval waits for tokens. It passes with the same model. |
| `kill_every_node`, `roll_back_after_wiping_all_holders`, `wipe_every_disk_after_promotion`, `lose_disks_after_compaction`, `restart_all_with_wiped_coordinators`, `wipe_all_disks_before_remainder` | All buckets are empty, and a resumed round has lost its grant | **Not fixed.** Their hourly variants now have 2 MB experts, and the same timeouts. `tests/known_issues/test_restart_of_all_nodes.py` expects the failure with the small model, also for clinics that are wiped one at a time. |
| `wipe_witness_host_in_loop` | With 16 kB experts, one handshake takes minutes | The byte bound keeps that model. The rejoin is a second schedule, with 256 kB experts. |

`wipe_coordinator_until_recovery_waits` ends after two recoveries have waited, as its original ended at the first refusal.

**Not tried.** A grant for each committed epoch, halving within a round, would pay for the sessions and the resumed round after a takeover. It needs the round's first epoch in the ledger's
state, and a share of the round's grant.

**A further bug.** `fail_nodes_during_promotions` failed once. A wiped coordinator began to load the shared parts, other traffic took the tokens, and the round whose grant would have paid waited for that load.
The round now opens without a shared step. `tests/deterministic/test_starved_shared_load.py` reproduces it.

**The upgrade from the first release** restarts every node, and a clinic's second restart then took over 60 s. That test now runs whole with 1 MB experts and the same
timeouts. With the default model it is an expected failure.

**Later.** [Grants to epochs](restart-tokens.md) fixed the cause, and those tests have their original models again.
