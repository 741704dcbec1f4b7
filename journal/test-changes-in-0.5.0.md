# Check of the test changes in 0.5.0

The reviewer is a model, and wrote none of the changes. It read every change to the tests, the fault harness and the checker from 49f2097e to 8fe112cd.

## Changed tests

| Change | Verdict |
|---|---|
| Three expected failures for lagging witnesses became a limit | **Weakened, and restored.** P3 forces 161 to 482 s only while witnesses copy from the coordinator, and the waits are 274 to 790 s. The tighter timeouts in `test_ledger_backlog` stay. |
| Fast trainers never met back-to-back rounds (589e9843) | **Narrowed, and restored.** Only the check of liveness needs an idle instant, so the trainers now slow down there. Sixteen such seeds passed. |
| `test_starved_shared_load` no longer interrupted a running load | **Narrowed, and restored** beside the new case. It passes, also with the new assertion about the shared step. |
| `test_pacer` became `test_bandwidth_cap` | A control frame still overtakes bulk data in both directions. The order of control frames and the starvation of a long flow had lost their tests, which are **restored** and pass. A shorter flow no longer overtakes one of equal priority, as without a cap. |
| [False stalls](clinic-cpu.md#the-profile-of-tiny-in-050) had no test and no row | **Added.** With 5 ms for each callback, two rounds of 12 simulated clinics had 11 needless failovers. |
| Operator schedules move only one clinic between domains, after a seed had failed (96ab2791) | **Narrowed without a test.** The wait was listed as a limit, although a new save does give a last domain two key shares. It is now an open bug with a directed expected failure, so the narrower schedule may stay. |
| With a small allowance, a ledger read needs no answer in 30 s, after a seed had failed (8edecc21) | **Eased, and replaced.** The wait for tokens is as in 0.4.0. A directed test now bounds it by a minute; it takes 28 s. |
| Background downloads no longer pause during a long upload | Accepted. Neither the manual nor a test promised it; `test_exchange` checked only its input. Its [cost](frame-path.md) is calculated, not measured, and its [gain](transport.md) was measured only together with another change. |
| The oracle accepts a refused trainer's copy (27d5486c) | Accepted. It needs a restart, and a move after the refusal, and covers no API delta. |
| `empty-witness-votes` now changes the recovery quorum, and a log line can expose it (1483a278) | Accepted, but it is a coarser bug. `tests/ledger/test_damage.py` fails with the earlier one. |
| `only-heads-repaired` has a fault of its own, and the table of seeds is gone | Accepted. The mutation is unchanged, and a seed that also fails without one no longer counts. |
| One driver for all faults; the checker's simplification | As strict. Signals, timeouts and thresholds are unchanged, and pausing a stopped node now fails. |
| `test_collisions` | Stricter: the expected failure passes with more texts, and the remaining bug has a new one. |
| `test_row_boundaries` | Stricter. What remains has the bytes of a valid file, so no test can state it. |
| `check_coverage` and its test are gone | Accepted. It compared a node's terms with a list that the same code had copied from them. |
| `test_round_tail`; `test_history_lookup_effects`; `test_liveness` | Ported to a smaller omission budget, a synchronous lookup and a longer memory of late answers. |
| `test_sql`; `test_any_upgrade_order`; a message for the failover assertion | As strict: a new return type, and the new protocol version. |
| Operator schedules stop polling 120 s after the last fault, and skip a lost fit and 16 empty versions | Accepted. The two exemptions cover only new scenarios, and the manual states both limits. |
| P6 has [two new exceptions](promises-in-0.5.0.md#findings) in the manual | Accepted. Each needs one domain down already, so losing another is a second failure. |

## The riskiest product changes

Reading found no violation of P1, P2, P5 or P6 in the early seals and the reducer, the passive holder, the committer, the followers' heads, the deferred saves, the load of the shared parts or the frame path.

It missed that an early seal trusted announced example counts, which its author fixed in 5d39f37f.

The usual schedules are too small for early seals, passive holders and filtered heads, so sweeps at 3deb1f3b and bd40931c lowered their thresholds: groups of four, one latecomer or missing intent in three,
and no unfiltered head. 100 system and 44 operator schedules of 12 clinics found no violation. Neither did 86 domain and 37 operator schedules in which every fourth clinic counted as slow enough to be passive.
The simulation has no real socket, so the stream rests on reading and on its own tests.

## The manual

About a dozen limits, formats and upgrade steps still held but stood nowhere, such as the length of a release's name and the unsynced record of `serve`. They are back.
Four statements were false: that only a fold drops a rounding error, that key shares are always in different domains, the exceptions to a round's wait, and the simulation's rule for P4.
