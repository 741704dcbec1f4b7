# The fourth final check

**Problem.** The [third check](final-check-3.md) failed on the byte meter and a traceback, and found a slow recovery. Since then came their fixes, lost
remainders, backup relays, sparse updates, postponed handshakes, and personal parts after a restart. This check was
made by a model that wrote none of the nodes' code.

## The new promises

Schedules are in `benchmarks/faults/directed`.

| Page | Promise | Checked by |
|---|---|---|
| protocol | A remainder is not lost while a holder is only silent | `pause_holders_of_remainder_for_ten_rounds` |
| protocol | Without any copy, `remainder_lost` follows after 8 rounds, once, and training continues | `wipe_every_copy_of_remainder_inputs` |
| protocol | Sparse updates count once, also beside dense API contributions | `fail_roots_of_sparse_merges`; 24 clinics under load with a 1 MB built-in model, on a248534 |
| protocol | Masks cancel although an author crashes right after its receipt | `crash_authors_before_shared_download` |
| protocol | Coordinators with empty disks postpone early handshakes, and still recover | `restart_all_with_wiped_coordinators` |
| serving | A clinic without its relay and its backup relay turns to the holders | `drop_packets_of_all_but_one_holder` |
| serving | A restarted clinic answers only with fitted personal parts | `restart_with_slow_personalisation`, `roll_back_during_initial_personalisation` |

None found a fault, and their 14 variants pass on the checked commit. Three injected bugs fail them: no wait for the first fit, silent holders that count as lost, and doubled sparse contributions.

| A first attempt | Cause |
|---|---|
| Missed the bug with silent holders | The third root still had a copy. The schedule now wipes it. |
| Released the blocked fit before the clinics had started | It slept from their start. It now waits for their APIs first. |
| Had only dense steps | 19 clinics' rows exceeded half of a dense blob. The experts now have 768 rows. |
| Ended before a restarted clinic listened | It now waits for the clinic. |
| `wipe_every_copy_of_remainder_inputs` exceeded 60 s for 11 rounds once | Rounds took 7 to 13 s at a load average of 250 on 32 cores. It is unchanged. |

## Result

Commit c8c40e9, whose `src` tree is `c1b6a1ddcc07abe337129faa56e7dcfc5c0705c6`, had one run of each kind in [docs/faults.md](../docs/faults.md#under-load), with
the seeds, power losses and partitions of [the second check](final-check-2.md#harness). `peermoe check`, `peermoe audit` and the outside byte count found no violation,
and no node exited or logged a traceback. The default run's `collect` nevertheless **failed**, with finding 1.
It was [repeated once](#the-repeat-on-the-last-source) after the fix.
A rehearsal on a248534, with 240 default and 100 low-rank clinics on 9 machines, had no violation.

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | The harness on the coordinator's host logged a traceback. Its API forwarder, `_copy_stream` in `testing/emulator/api_proxy.py`, wrote to a connection that had closed. uvloop then raises `RuntimeError`, and only `OSError` is suppressed. | Fixed by f87f133, after the run had failed. No node runs that code. The rule is unchanged. |
| 2 | The round with both power losses of all 1,000 clinics took 108 s, against 144 s before. The gain is only that two rounds now closed before the first power loss. From that power loss to the round's end still took about 105 s. | **Open**; see below. |
| 3 | The full directed run before this check failed `lose_disks_after_compaction`: after hundreds of rollbacks, the ledger's reserve exceeded the allowance. | Fixed by 0a59571. |

| Time, s | The round of 108 s |
|---|---|
| 202 to 210 | All machines lose power and restart. |
| 210 to 254 | No epoch can start: one witness was wiped at 187 s, and the seed pauses another until 253.8 s. The epoch begins at 253.9 s. |
| 270 to 278 | All clinics lose power and restart. |
| 282 to 290 | Their checkpoints, which are not fsynced, fail verification: 61,000 `corrupt_blob` warnings, or nearly one for every expert at every clinic. |
| 288 to 307 | A model rollback commits. Over half of the clinics serve their approved release again by 304 s, 26 s after their restart. |

## The repeat on the last source

Commit f87f133, whose `src` tree is `cd6b40639e4c752f673c205f41d7ae9326ccdf02`, changes only the forwarder. The default run was repeated on it once, with the same
seed, placement, machine sizes and rules. The faults from outside came 3 s later than in the second check's table, which matches the first run's logs to about 2 s.
`check`, `audit` and `collect` **passed**, with no violation, traceback or unplanned exit. The low-rank run was not repeated.

| Default run | c8c40e9 | f87f133 |
|---|---|---|
| Tracebacks of the harness | **1** | 0 |
| Rounds closed; epochs; clinics' disks lost | 25; 11; 6 | 21; 11; 7 |
| Contributions saved; merged once; retired by a rollback or revocation | 162,905; 156,905; 5,995 | 135,778; 120,587; 8,687 |
| Holdings confirmed on peers | 287,666 | 224,072 |
| Tracers confirmed; not isolated | 474; 555 | 296; 568 |
| Records that the audit verified | 203,467 | 153,004 |
| Server bytes counted from outside; by the meter | 2,641 MB; 2,593 MB | 2,016 MB; 1,982 MB |
| Close of round 1, from the start of the faults | -26 s | 8 s |
| Longest round | 108 s | 105 s |

- The repeat carried less load. Its certificates were about 140 s old at the first start, against 35 s, and a clinic without stored reconnection counts waits
  in proportion to that age. Round 1 opened 4 s after the faults began, and the checker's requests began after 15 s, so the first faults met few contributions.
- Round 22 was still open when the checker ended. It did not follow the remaining 6,500 or so saved contributions to their merge.
- Finding 2 recurred: no epoch began between the restart of all machines at 209 s and 254 s, and the round closed at 304 s.
- Hosts again skipped eight faults, including both crashes at `root.after_report`.
- The traceback needs a race that the first run met once, so one clean run is weak evidence for the fix. `tests/emulator/test_api_proxy.py` tests it directly.

## Second reading of two commits

| Commit | Verdict |
|---|---|
| 0a59571 reserves bytes once for versions with one digest | Accepted. The last snapshot's real size remains a lower bound of the estimate. What repeated versions add to the next snapshot is not reserved, and was not measured. Rollbacks without merges still lengthen an ancestry without a bound. Only the directed schedule tests the fix. |
| 97b3006 accepts a reset of the request that arms a crash | Accepted. No limit, timing or workload changed, and the node must still exit. |

## Later schedules

Each variant had four runs, and was kept only if all passed. None was tried against an injected bug.

| Promise | Schedule | Passed |
|---|---|---|
| A clinic reports a first fit of over 30 s, and predicts without personal parts | `block_initial_personalisation_past_timeout`, also hourly. The first answer came after 32 s. | 8 of 8 |
| Relays bypass a gateway after two hedge timeouts | `drop_packets_of_gateway`. Two relays run a wrapper that logs each bypass. | 4 of 4 |
| Rounds shrink | A first draft. With 10 kB experts and API versions that enlarged the ledger, a clinic alternated between its two experts by round 17. In one run the schedule's polling used up the ledger reads' share, and got 503 `ledger_unavailable` until its 60 s timeout. | 3 of 4 |
| Witnesses refuse repeated recoveries | A first draft. All runs had a refusal within the period, and then a recovery. In three, the final read of the whole ledger got 503 `catching_up` for 60 s, presumably because the history copy was postponed. | 1 of 4 |
| Rounds shrink | `grow_ledger_until_rounds_shrink`. Polling the logs instead passed 5 of 6. It now also reads committed records without a confirmation of the ledger's end, which needs optional bytes. | 18 of 18 |
| Witnesses refuse repeated recoveries | `wipe_coordinator_until_recovery_is_refused`. Four rounds now refill the bucket before the final read. A second reader accepted both replacements, and had a check for repeated merges added. | 6 of 6 |

| A first attempt | Cause |
|---|---|
| Had no bypass | Holders with 1 Mbit/s were apparently too fast for a gateway, and the first bypass concerns a trained expert, not the tracer's. |
| Had one round of 98 in which a clinic trained only one expert | Without API versions the ledger's reserve stayed too small. |
| Had no refusal in 18 recoveries | Each read only 35 kB, and the last ones were over 20 s apart, so the witnesses' burst refilled. |

## Not covered

- Hosts skipped about eight of the default run's faults, including both crashes at `root.after_report`, and two of the low-rank run's. They could not look up the targets within 3 s.
- The meter's [unexplained error at a takeover](byte-meter.md) is within the tolerance of most epochs at these sizes, so this result does not rule it out.
- Postponed handshakes met only certificates that were seconds or minutes old, which shortens the waits.
- The [third check's gaps](final-check-3.md#not-covered) remain, among them the neural model, 20 MB experts and shaped links under load.

## The two runs side by side

These runs predate masks and failure domains. Each had 300 s of faults on AMD EPYC virtual machines, with five power losses (one of all machines) and three partitions between machines.
[The journal](final-check-4.md) has the details.

| | Defaults | Low-rank steps |
|---|---|---|
| [Commit](../docs/performance.md#commits) | 5e54c9a | c8c40e9, an earlier development commit |
| Options of `run` | `--seed 4` | `--seed 6 --clinics 400 --model synthetic --expert-size 512KB --model-option row_count=256` |
| Clinics; machines under faults | 1,000; 14 | 400; 8 |
| Rounds closed; epochs; clinics' disks lost | 21; 11; 7 | 20; 16; 7 |
| Contributions merged once | 120,587 | 64,692 |
| Most server bytes in a round, as sampled; allowed | 161 MB; 841 MB | 39 MB; 2,622 MB |
| Longest round | 105 s, with two power losses of all clinics | 43 s |
| Violations found by `peermoe check`, `peermoe audit` and the outside byte count | 0 | 0 |
