# The 2.5-second round

**Problem.** At 5fe5481 a deployed round took 6.5 s at 100 clinics, and after a split some clinics were not current for 84 s
(deployed-benchmark.md). The redesign has its own entries: packages.md, remainders.md, serving-packages.md, background-moves.md,
stragglers.md, placement.md and prediction-isolation.md. This one has the roofline, and the runs that chose each next step.

## Roofline

A rural clinic of a 1,000-clinic network, with a mean round trip of 50 ms and a worst one of 80 ms. CPU times are measured on one
vCPU; the rest is calculated.

| Stage | Work | Least time, s |
|---|---|---|
| Open | A ledger commit, and one message | 0.1 |
| Train and encode | 8 experts, the largest sample | 0.6 |
| Upload | 8 x 32 KB at 10 Mbps, an offer and a pull | 0.35 |
| Second copy, report | One and a half round trips, one fsync | 0.15 |
| Plan | 8,000 saves at 60 us each, of which about half follow the last upload | 0.25 |
| Merge | A partial sum of 125, its transfer, the step and the digest | 0.35 |
| Commit, announce | A report, a ledger commit, 1,000 frames | 0.2 |
| Fetch | Two hops, and 8 x 34 KB at 25 Mbps | 0.25 |
| Apply, predict | 8 steps and one prediction | 0.05 |
| Sum | | 2.3 |

Bytes are now a seventh of this. Eleven round trips and three single cores in series (trainer, coordinator, root) are the rest. A
straggler that is awaited for the 99% inclusion adds to it directly.

## Runs

One run each, on VMs whose speed varies, with 6 to 10 counted rounds: median / worst round, in seconds. Several changes landed
between two runs, so a row is no single change's gain.

| Commit | Clinics | p99 | All current | Closed | What it showed | Change |
|---|---|---|---|---|---|---|
| 5fe5481 | 100 | 6.55 / 7.14 | 12.1 / 84 | 13.6 / 32 | Whole experts, dense merges and 883 MB of writes | The redesign |
| 0848bdc | 100 | 3.45 / 4.98 | 8.2 / 11.1 | 8.5 / 10.6 | Holders trained until 2.3 s, because their trainer had the lowest priority. Background steps waited for the close. | The trainer keeps its priority; all steps are fetched at once; remainders start after the close. |
| de1db29 | 200 | 2.84 / 4.63 | 4.9 / 9.3 | 6.3 / 8.2 | After a gap of 10 s, a save took 0.5 s instead of 0.2, for new connections. Most of a merge's CPU time built the dense weights for their digest. | Connections open earlier; initial weights are generated in place. |
| bee7b82 | 1,000 | 4.15 / 5.17 | 5.1 / 7.3 | 6.5 / 7.5 | Large merges took 1.3 to 1.5 s. Hospitals merged, reduced and relayed while the 100 Mbps tier was idle. | Placement by CPU time. Reducers start with the plan, and a small partial sum travels in the reply. |
| b05baed | 1,000 | 3.80 / 5.23 | 5.6 / 8.7 | 6.8 / 8.8 | Most large merges took 0.3 s on their roots. The coordinator's core was saturated, and a personal layer had cost 7 points of accuracy. | It reads a backlog of frames at once; heads are encoded once; no personal layer for acuity. |
| b05baed | 200 | 2.69 / 3.33 | 3.7 / 5.0 | 4.7 / 5.4 | With `prediction_process = true`, first predictions took 19 ms (p99 44), against 18 (43) with threads in a `firewalled` run, for 170 MB more. | `neural` keeps its threads. |
| 30d71d7 | 1,000 | 3.70 / 4.47 | 4.6 / 6.8 | 6.1 / 8.5 | 25 rounds; the run counts. | |
| 30d71d7 | 200 | 2.53 / 3.14 | 3.5 / 4.8 | 4.4 / 5.3 | The same. The documented `firewalled` and `failure-at-peak` runs are of this commit too. | Cheaper predictions, backup relays, fewer frames. |
| 715374a | 100 | 2.42 / 3.32 | 3.5 / 5.5 | 3.9 / 5.1 | 25 rounds; the run counts. Six of the seven rounds over 2.7 s awaited a clinic that trained until 1.5 s or later. No further run was made at 1,000. | |

**Wrong guess.** We expected the rural uplink to remain the limit. With 32 KB updates every tier saves at the same time.

**Plans before the commit.** A plan used to wait for the ledger commit of its last save, which cost a round trip to the witnesses. A
plan only makes roots compute, and their result is committed after those saves, so it now leaves at once.

**A failed comparison.** Three alternating runs against 5fe5481 on one 32-core machine (`--clinics 20 --rounds 2 --gap 4 --hospital-notes 0
--paused-fraction 0`) gave no ratio. Our limit of 85 s a run was too short for two of its runs, and the third ended without a round. Ours had a p99 of
4.8 and 3.2 s, with all current after 10.5 and 8.3 s; the third timed out on a contended host. That is slower than 200 clinics on the fleet; hedging.md has the trace.

**The repeated comparison.** 715374a alternated with 5fe5481 on a dedicated 32-core machine, with each clinic pinned to a core and the checker attached
(`--clinics 20 --rounds 3 --hospital-notes 0 --paused-fraction 0`). The host was contended in the first two pairs. Inclusion was 100% throughout.

| Median round | 5fe5481 | 715374a |
|---|---|---|
| p99, s | 6.83, 5.89, 4.55 | 2.41, 2.18, 2.16 |
| All current, s | 12.16, 8.73, 6.98 | 2.99, 2.71, 2.30; 5.44 in the worst round |
| Closed, s | 11.96, 10.80, 8.73 | 3.24, 3.10, 2.71 |
| The median clinic's writes, MB | 1,044, 1,057, 1,053 | 18, 19, 18 |
| Most anonymous memory, MB | 400, 419, 405 | 463, 444, 461 |
| Accuracy in round 5, % | 60.3, 60.4, 60.8 | 59.3, 59.0, 59.2 |

**Against the baseline, 960e067.** It has no neural model, so both ran `peermoe benchmark round --clinics 20 --rounds 3 --model builtin --expert-size 20MB
--shape-links --latency-ms 20:80`, three times in turn, with their own link shaping. The first comparison led to the sparse updates of packages.md.

| Commit | p99 of round 1, s | Round 2 | Round 3 | Peer bytes in round 3 | Mean PSS | Accuracy |
|---|---|---|---|---|---|---|
| 960e067 | 5.4, 5.0, 4.9 | 21.1, 20.6, 20.9 | 23.8, 23.3, 23.4 | 5.3 to 6.0 GB | 1.6 GB | 55% |
| 0350492 | 4.8, 4.7, 4.9 | 26.4, 24.7, 23.6 | 29.0, 30.4, 28.4 | 2.9 GB | 222 MB | 66% |
| 960e067 | 5.5, 4.9, 4.9 | 20.8, 20.6, 20.6 | 23.6, 23.3, 23.3 | 5.8 to 6.2 GB | 1.6 GB | 55% |
| c8c40e9 | 1.3, 1.3, 1.3 | 7.2, 8.0, 6.9 | **23.0, 18.8, 30.1** | 45 MB | 214 MB | 66% |

Round 3 gains nothing, and its median clinic is slower: 18 to 30 s against 15. With so few bytes, and twice the baseline's CPU time, the passes over dense
20 MB versions are the likely cause. It was not profiled.

## Each change by itself

The codec's, the coordinator's and the prediction's changes have their gains in their own entries. These four had landed in groups, so each was
disabled by a one-line edit of ae91375. The five variants ran in turn, three times, on a dedicated 32-core machine with each clinic pinned to a core:
`full-size --clinics 24 --rounds 3 --gap 6 --hospital-notes 0 --paused-fraction 0`. The figures are each run's median round, in seconds.

| Variant | p99 | All current | Closed |
|---|---|---|---|
| Unchanged | 2.28, 2.19, 2.31 | 3.55, 3.25, 3.17 | 3.95, 3.57, 3.45 |
| The trainer has the lowest priority | 2.69, 2.26, 2.26 | 3.66, 3.21, 3.07 | 4.18, 3.54, 3.54 |
| Plans wait for the commit | 2.50, 2.45, 2.26 | 3.68, 3.09, 3.20 | 3.88, 3.58, 3.60 |
| Peers do not connect between rounds | 2.13, 2.47, 2.14 | 3.43, 2.90, 3.05 | 3.74, 3.71, 3.48 |
| Other experts' steps are deferred, as for a small model | 1.90, 1.74, 1.90 | 3.79, 3.66, 3.83 | 4.10, 3.97, 4.07 |

- The trainer's priority acts on the tail: without it the slowest clinic trained for 1.8 and 0.8 s in two of nine rounds, and with it never over 0.5 s.
- Early plans gain about 0.15 s, with overlapping ranges. Early connections gain nothing here, where nearly all pairs are connected after two rounds.
- **Fetching all steps at once costs 0.4 s of p99,** and makes all experts current 0.5 s sooner. We had believed that priorities made it free. It stays, because
  both figures miss their targets at 1,000 clinics, and the trade is unmeasured at that size. Deferring only on the roots and relays is the next idea.

## Idle gaps

A first run on a saturated machine was useless: predictions never met their limit. Its twin with a standby showed only that after 32 idle minutes, a killed or
frozen coordinator delayed the opening by 0.1 or 1.0 s. An idle round is now compared with the three that follow it.

One run of 4217adf had 20 unpinned clinics, the large hospital and no pauses. The machine was nearly idle during these rounds, but saturated during the first eight, of
which two included under 99% of the contributions. The checker found no violation.

| Round | p99 after 2,040 s | p99 of the next three, after 10 s | Ratio to their median |
|---|---|---|---|
| 9 | 3.45 | 5.24, 5.03, 4.63 | 0.69 |
| 13 | 4.21 | 4.42, 4.22, 5.27 | 0.95 |

These warm rounds are twice as long as those of 100 clinics on the fleet, which favours the ratio. They seal by 1.7 s, and then merge for 2 to 3.5 s. Ten holders
have all 64 lineages, probably beside the last round's remainders. That was not traced.

## Next ideas

A profile of the coordinator at 1,000 clinics (bee7b82) had 23 s on its main thread: 4.1 in the state machine, 3.9 reading frames (part of it
the same time), 2.5 writing them, 2.2 for the harness's status requests, 1.4 for the checker's ledger pages, and 1.2 for the dashboard's history.
coordinator-critical-path.md has what was done about these.

| Observation | Idea |
|---|---|
| One root of expert 0 computed for 0.7 to 1.2 s in four rounds of ten, and the others for 0.1 s. | Choose roots by their measured merge time. |
| In the round after many moves, the median clinic trains for 1.1 s instead of 0.5 (rounds 11 and 15). | Not traced. |
| In 9 rounds of 25, the last clinic was current only after 30 to 99 s. The run of b05baed had no such round in 8. | We suspected the downloads, wrongly: two slow VMs kept missing the predictions' 30 ms (hedging.md). |
