# The second final check

**Problem.** Failover, masking, the `lowrank` encoding and a new coordinator core came after the [first check](final-check.md), which
ran on one machine. Power loss had been tried only with 16 clinics. This check was made by a model that had not written the nodes' code.

## Harness

`python -m benchmarks.faults` replaces the two single-machine harnesses. Every host derives one seeded schedule and applies it to its
own nodes, so no host takes commands, and one that restarts after a power loss rejoins the schedule. One host alone selects the target
of a disk loss, so that different views cannot lose two disks at once. Nodes use direct TCP, because the link emulator keeps both
coordinators on one machine. The default model has no low-rank tensor, so a second network of 400 synthetic clinics covers factors.

[docs/faults.md](../docs/faults.md#under-load) has the schedule, and the counts of the repeat. Faults from outside, in seconds of the first
run's schedule:

| Time | Fault |
|---|---|
| 23 | Power loss of a witness's host, with a twelfth (or sixth) of the clinics |
| 58 | Power loss of the first coordinator's machine |
| 87 to 97 | The second coordinator's machine and two (or one) witnesses' hosts cut off from the rest |
| 128 | Power loss of both coordinators' machines |
| 159 to 167 | Packets from the first coordinator to all clinics dropped |
| 173 to 181 | Packets from all clinics to the second coordinator dropped |
| 198 | Power loss of every machine |
| 233 to 241 | A witness's host frozen (default network only) |
| 266 | Power loss of every clinic's machine |

## Result

On commit 3fecc0a, whose `src` tree is `75fafce076b9f5b1be7932d94796af0e1694c3ac`, `peermoe check` and `peermoe audit` found **no
violation**. One rule of the harness fired, and was wrong (finding 5).

| Promise | Evidence | Defaults | Low-rank |
|---|---|---|---|
| P1 | New receipts found in the ledger; holdings confirmed; holdings released before their probe ended | 887; 273,341; 6,178 | 992; 401,067; 14,574 |
| P1 | Records that the audit verified; changes of holders without a lost remainder | 284,366; 1,359 | 202,787; 528 |
| P2 | Contributions merged once; tracers confirmed; not isolated | 226,178; 411; 488 | 179,065; 969; 26 |
| P2 | Served versions compared; authors that served their last merge | 33,331; 999 | 33,597; 399 |
| P3 | Epochs within the allowance, with the meter confirmed from outside | 15 | 17 |
| P4 | Forked, unknown, stale and conflicting submissions refused | 124, 92, 66, 401 | 104, 89, 82, 596 |
| Faults | Nodes killed; crashes that reached their step; disks lost by clinics and by coordinators | 260; 20; 8, 4 | 117; 17; 8, 4 |

## The repeat on the last source

Two source changes followed: a faster lookup of retained versions, and an allowance for lost probes. Both runs were repeated on commit
09949aa, whose `src` tree is `b84874899aa2a20cf20787b8c5fce67f26f77307`, with the same seeds and no further change of a rule. The faults from
outside came 10 s later, so a power loss cancelled one of the eight disk losses. **No violation, traceback or exit.**

| Promise | Evidence | Defaults | Low-rank |
|---|---|---|---|
| P1 | New receipts found in the ledger; holdings confirmed; holdings released before their probe ended | 949; 256,056; 4,935 | 919; 310,754; 6,194 |
| P1 | Records that the audit verified; changes of holders without a lost remainder | 268,396; 1,145 | 180,635; 512 |
| P2 | Contributions merged once; retired by a rollback or revocation; tracers confirmed; not isolated | 205,666; 5,347; 452; 503 | 155,645; 2,895; 851; 71 |
| P2 | Served versions compared; authors that served their last merge | 28,553; 999 | 31,031; 399 |
| P3 | Epochs within the allowance, with the meter confirmed from outside | 13 | 15 |
| P4 | Forked, unknown, stale and conflicting submissions refused | 112, 116, 84, 523 | 83, 103, 102, 566 |
| Faults | Nodes killed; crashes that reached their step; disks lost by clinics and by coordinators | 258; 24; 7, 4 | 116; 17; 7, 4 |

A host skips a fault whose targets it cannot look up within 3 s, which happened to three faults in all. The injected bugs and the
soak were not repeated.

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | A clinic that restarts in a round trains again on heads that contain its first updates, and saved 12 contributions in one round. | Allowed and documented: forbidding it would cost a restarted clinic a whole round. **`at_most_8_experts` was loosened** by 8 for each restart. |
| 2 | A replaced coordinator that was cut off answered with an empty ledger page for seconds, so saved contributions looked lost. The checker reported 158 violations at 40 clinics, and 36 and 2,066 in the rehearsal at full size. All of the latter vanished without those pages. | Fixed: an empty page needs the lease. The same seed then had none. |
| 3 | With 5% paused and constant faults, `under_replicated_count` was never 0 in eight waits of 24 s, so the rehearsal lost no clinic's disk. | Documented. The harness waits until each head and unmerged contribution has had two holders once. Waiting for earlier versions too still skipped a loss, because those are left to expire. |
| 4 | One clinic logged "coroutine 'Worker.run_function' was never awaited" at SIGTERM, which is not a JSON line. | Open. The large runs' logs were read before the nodes stopped. |
| 5 | `meter_disagrees` fired in 3 of 32 epochs, of 7 to 21 s. Polls of `/v1/status` share a reading, and the epoch's first or last was up to 0.6 s old while megabytes moved. | **The rule was replaced** after the run, and applied to the same samples: it bounds a reading by the outside counts around it, with the same tolerance. `peermoe check --count-bytes` still has the old rule. |
| 6 | The soak's largest clinic grew from 123 to 172 MB near round 165, and from 168 to 176 MB near round 295. | Open; the soak fails its limit of 3%. |

## The checker

Its changes for `lowrank` treat tracers as `int4` and shrink them beside trainers. All 13 injected cases are reported on the first
run's source, and the four runs without a bug are clean. Three had to be repaired first:

- The patch for `expert-bytes` named a method that no longer existed, and Python ran the nodes without it. Such a patch now stops them.
- Under `lowrank` that bug is invisible, because a sparse tracer is smaller than control traffic. It runs under `float32`.
- A double merge of one contribution in 16 hit none of a run's 53 tracers. The bugs now affect one in 4.

## Not covered

- Trainers' contributions, and so every low-rank factor, are checked in the ledger and on holders but not in the weights. The same
  holds for masked shared updates. Half of the default model's tracers could not be told from training.
- The neural model, 20 MB experts, shaped links, packet loss, clock steps, full disks and destroyed machines.
- P3 is judged for each epoch, so the bytes of a round that spans a takeover are not added up, and a standby's are not counted.
  `expert_bytes_on_server` was decidable in 1 epoch of the default model, and in 12 to 15 of the low-rank one.
- Power loss covers only the state directories; keys and configurations were on another disk.
- These rules of the first check now rest on tests:

| Rule | Test in `tests/` |
|---|---|
| `cut_off_clinic_serves`, `cut_off_clinic_cannot_save` | `faults/test_partitions.py` |
| `upload_slots` | `faults/test_transfers.py` |
| `reported_bytes_in_allowance` | `faults/test_server_bytes.py`, and the outside count here |
| `cluster_file_is_private` | `cluster/test_launcher.py` |
| `listens_as_documented` | Only its half about outbound-only clinics is checked here. |
