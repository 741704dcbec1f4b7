# Where a round's time goes at 1,000 clinics

## The question for many machines

On 32 cores, 28 clinics have one group of holders, no relays and an idle coordinator. Only 1,000 clinics with a core each show whether the
coordinator's core, the merge of a hot expert or the 50 paused clinics decide the masked round. The smallest cluster for that is 125 machines with
8 cores, and one for the coordinator. A rehearsal on three machines checks the scripts first.

## Method

`python -m benchmarks.speed run full-size` on 126 virtual machines with 8 AMD EPYC (Milan, AVX2) cores each, one core a clinic. Their traffic crosses
tunnels that use the same cores, and they are about half as fast as the development machine. Each machine samples its nodes every 0.15 s: CPU time, bytes on the link, and threads in
disk wait. An interval counts as computing first, then as sending (bytes over the link's rate, in the busier direction), then as disk, and the rest as waiting. A phase's times are medians over the rounds, and its
seconds are means over the unpaused clinics, up to the moment when 90% are done.

## Before any speed work: `neural` on 636bb2a0

Rounds 3 to 11, with an event trace that costs under 5% of the CPU time. Round time p99 was **10.4 s** (7.9 to 15.4), and all current 14.1 s. Inclusion was at least 99.9%, and the checker found no violation.

| Phase ends when a clinic's experts are | 50% | 90% | Last | Computing | Sending | Disk | Waiting | For |
|---|---|---|---|---|---|---|---|---|
| trained and declared | 3.03 | 3.27 | 4.50 | 0.27 | 0.19 | 0.01 | 2.35 | the coordinator, to name holders and to read the declaration |
| saved | 4.47 | 6.71 | 8.85 | 0.14 | 0.07 | 0.00 | 2.36 | the coordinator, to read 23,000 holders' reports |
| sealed | 6.78 | 8.94 | 8.94 | 0.15 | 0.04 | 0.00 | 1.82 | the other authors' saves, and one flush of 1.1 s |
| committed | 7.66 | 9.53 | 9.53 | 0.12 | 0.05 | 0.00 | 0.59 | the seal's commit, mask sums and roots |
| served | 8.57 | 10.09 | 12.97 | 0.32 | 0.13 | 0.00 | 0.46 | heads and relays |
| The coordinator | | | | 9.03 | 0.08 | 0.00 | 0.65 | |

The clinics mostly waited, and the coordinator's core was saturated, with 13 CPU seconds a round. The last clinics were last because of their position in its queue, not because of their links: all tiers
had the same p99. `benchmarks.control_plane` had shown only 3.5 s. It had neither pauses nor splits: each returning clinic made every group choose its holders again (29% of the profile), and
the matcher had made 190 lineages of the 64. A commit's acknowledgements waited up to 2 s behind clinics' frames. The harness's status polls and the dashboard's saves took 3.5% each.

The `transformer` run was stopped after its first round, because it would have measured the same queue.

## After the first changes: 95f0b68f

These machines were Zen 5, about 1.8 times as fast as the first ones, so the two runs are no controlled comparison.

| Phase | `neural`, rounds 3 to 10: 50%, 90%, last | Computing, sending, waiting | `transformer`, rounds 3 to 8 | Computing, sending, waiting |
|---|---|---|---|---|
| trained | 0.51, 0.78, 1.45 | 0.21, 0.11, 0.26 | 1.13, 2.17, 4.54 | 0.98, 0.08, 0.22 |
| saved | 1.12, 1.63, 2.17 | 0.07, 0.05, 0.51 | 2.08, 2.75, 4.82 | 0.06, 0.18, 0.61 |
| sealed | 1.89, 2.06, 2.18 | 0.07, 0.03, 0.69 | 4.27, 4.48, 4.84 | 0.30, 0.26, 1.87 |
| committed | 2.26, 2.60, 2.74 | 0.05, 0.05, 0.28 | 6.07, 6.07, 6.07 | 0.30, 0.16, 1.04 |
| served | 2.86, 3.15, 4.64 | 0.14, 0.12, 0.25 | 6.59, 6.74, 11.49 | 0.25, 0.07, 0.27 |
| Round time p99; all current | 3.44; 5.41 | | 7.20; 13.7 | |

With `neural` the coordinator was still busy for 2.8 of the first 3.1 s. With `transformer` the seal waited for the largest clinics' training, and the general expert's sum of 950 updates
then took 1.4 to 2.2 s. Its all current was mostly predictions that missed their 40 ms.

## The question for 200 clinics

`firewalled`, `storage-peers` and `failure-at-peak` need 200 clinics that train at once, which is 50 CPU seconds in the first 0.3 s of a round. 32 cores would measure only their own queue. Each run takes 13 machines with
8 cores, two clinics to a core, and one for the coordinator.

That was a false economy. Those runs (ad207c2a) got machines that lost up to 57% of their busy time to the hypervisor, so the harness now reports that. `firewalled` took 6.4 s, and `storage-peers` 19 s, with 17,000 failovers
between overloaded peers that had answered late. That storm was real, and [was cut](critical-path.md#what-failed). With a core for each clinic and about 4% steal (b63c42fb), they took 3.1 and 6.4 s, and the
clinics' logs, of which the harness keeps only the ends, still had 905 failovers. [performance.md](../docs/performance.md#faults-at-the-peak) has the faults.

## With all changes: 8b51e38a

Rounds 3 to 27 on Zen 5 machines. Both runs count: the checker found no violation, and the worst round included 99.8 and 99.7%, and 99.7 and 99.2% of the slowest tier. The hypervisor took 26 and 13% of the median
machine's busy time, and 33 and 51% on the coordinator's, so these figures are pessimistic. The earlier runs did not record that. A round merged 60 to 64 experts. A clinic trained 7.3 of them with `neural`, and 5.4 with `transformer`.

| | `neural` | `transformer`, real notes |
|---|---|---|
| Round time p99; worst round; all current | **3.24**; 3.99; 4.58 s | **6.72**; 9.02; 9.81 s |
| Target | 2.5; 4; 4 s | 4; 6; 6 s |
| The limit (calculated) | 1.1 s | 2.4 s |
| It is the opening's hop, a clinic's training, [the path from the delta to the installation](critical-path.md#the-limit), and the fit | 0.03 + 0.17 + 0.8 + 0.1 | 0.03 + 0.84 + 1.35 + 0.2 |
| First prediction from a new version: median; slowest 1% | 9; 33 ms | 25; 79 ms |

| `neural` | 50% | 90% | Last | Computing | Sending | Disk | Waiting | For |
|---|---|---|---|---|---|---|---|---|
| trained and declared | 0.47 | 0.82 | 1.43 | 0.17 | 0.12 | 0.00 | 0.23 | the opening, and the coordinator's reading of the declaration |
| saved | 1.10 | 1.44 | 2.03 | 0.07 | 0.06 | 0.00 | 0.50 | the holders, and the coordinator's reading of their reports |
| sealed | 1.80 | 2.07 | 2.15 | 0.08 | 0.06 | 0.00 | 0.63 | the last authors of its 7 experts |
| committed | 2.20 | 2.48 | 2.49 | 0.05 | 0.05 | 0.00 | 0.28 | two commits and the sums |
| served | 2.69 | 2.96 | 4.33 | 0.10 | 0.11 | 0.00 | 0.24 | its heads, and a prediction within 20 ms |
| The coordinator | | | | 2.62 | 0.09 | 0.00 | 0.32 | |

| `transformer` | 50% | 90% | Last | Computing | Sending | Disk | Waiting | For |
|---|---|---|---|---|---|---|---|---|
| trained and declared | 1.07 | 1.82 | 4.62 | 0.84 | 0.09 | 0.00 | 0.23 | the same |
| saved | 1.77 | 2.34 | 4.90 | 0.06 | 0.19 | 0.00 | 0.45 | the same |
| sealed | 4.01 | 4.35 | 4.90 | 0.33 | 0.27 | 0.00 | 1.68 | the last of the general expert's 950 authors |
| committed | 5.42 | 5.42 | 5.55 | 0.22 | 0.15 | 0.00 | 0.97 | the sum of its 600 MB of updates |
| served | 6.02 | 6.28 | 11.31 | 0.20 | 0.09 | 0.00 | 0.26 | its heads, and a prediction within 40 ms |
| The coordinator | | | | 4.16 | 0.16 | 0.00 | 1.95 | |

**Why the last ones were last.** Every clinic waits for the same few seals, so the last *authors* decide the round. With `neural` they were clinics with the longest training, uploads that took over a second, and clinics
that woke from a pause. With `transformer`, some trained for 4.5 to 6.3 s on a third of a core, one of them in three of ten rounds, which points to their machines. The last clinics to be *served* had reported their
versions on time, but their sampled predictions stayed above the latency limit, a few until the run ended. That also explains most of the transformer's all current: without the predictions it equals the round time.

**Each change's own gain is not known at this size,** because every run had other machines and many changes. From 95f0b68f, on the same kind of machine, `neural` gained 0.2 s and its all current 0.8 s, and `transformer` 0.5 and 3.9 s. Halving the
transformer's notes barely moved its training's tail, and the seal's omissions and the merges' priority left the general expert's merge at 1.4 s. [coordinator-with-masks.md](coordinator-with-masks.md),
[critical-path.md](critical-path.md), [clinic-cpu.md](clinic-cpu.md) and [transformer-speed.md](transformer-speed.md) have the gains in smaller benchmarks. A sample of over 64 shared updates now follows the experts' merges, because its
75 MB took about 5% of the coordinator's profile; that was not measured alone either.

## What stands in the way

Both rounds take about three times their limit.

| Model | Obstacle | Measurement | Next idea |
|---|---|---|---|
| `neural` | One Python thread reads 7,000 declarations, 21,000 reports and their probes | It computes for 2.6 of the first 3.0 s, with a flat profile | Front-end processes for TLS and framing, and holders that report a whole group |
| `transformer` | The general expert merges only after its last author | 1.7 s of waiting for the seal, and then 1.4 s for a sum whose holders are 40% busy | Seal and open each group as soon as it is complete. Give training a CPU budget instead of a note count. |
| Both | A prediction shares one core with the round | The slowest 1% take 1.6 to 2 times the limit | A faster encoder for single notes |

## The question for 0.5.0

Early seals, smaller batches, a shorter frame path and the predictions' priority were each measured on at most 256 clinics, or on simulated ones. Only 1,000 real clinics show whether the
hot expert and the coordinator's thread still decide the round. A short run of each model on the same 126 machines comes first, so that its findings can still be used.

Placement, seals and the failure detector all changed, so the three benchmarks of 200 clinics are repeated too, each on 26 machines.

## Release 0.5.0

Every cluster had other machines, and only one Python thread's speed decides much of the round. No row is therefore a controlled comparison with another. Each is one run.

| Commit | Processor; steal of the median machine, and of the coordinator's | `neural`: p99; as reported; all listed; all current | `transformer` |
|---|---|---|---|
| 8b51e38a (0.4.0) | Zen 5; 26 and 33%, then 13 and 51% | 3.24; 3.17; 3.9; 4.58 s | 6.72; 6.64; 6.7; 9.8 s |
| ac99c84d, 8 and 7 rounds | Zen 3; 11 and 56%, then 4 and 42% | 5.04; 5.22; 6.3; 8.18 s | never; 5.48; 6.8 s; never |
| c87b48f7, 25 rounds | Zen 4; 32 and 20%, then 19 and 39% | **3.38**; 2.90; 4.4; 6.72 s | **6.46**; 5.59; 6.7; 21 s |
| The same without 51806e11, 10 rounds | The same machines; 33 and 44% | 3.81; 3.67; 4.3; 8.11 s | |

On Zen 3, the median first prediction of the transformer took 35 ms, so many clinics never met the 40 ms that "served" needs. Its matrices in float16 followed from that.
For c87b48f7, the coordinator got a machine that had shown no steal in a five-second test; it lost 20 to 39% anyway. The limits are still 1.1 and 2.4 s (calculated), so the rounds take 3.1 and 2.7 times as long.

| `neural`, c87b48f7 | 50% | 90% | Last | Computing | Sending | Disk | Waiting | For |
|---|---|---|---|---|---|---|---|---|
| trained and declared | 0.44 | 0.70 | 1.69 | 0.19 | 0.11 | 0.01 | 0.21 | the opening, and the coordinator's reading |
| saved | 1.03 | 1.53 | 2.15 | 0.08 | 0.07 | 0.00 | 0.48 | the holders, and the coordinator's reading of their reports |
| sealed | 1.87 | 1.99 | 2.15 | 0.06 | 0.02 | 0.00 | 0.65 | the last authors of its 7 experts |
| committed | 2.16 | 2.29 | 2.47 | 0.03 | 0.02 | 0.00 | 0.28 | the last sums and the commit |
| served | 2.47 | 2.70 | 7.91 | 0.06 | 0.02 | 0.00 | 0.22 | its heads, and a prediction within 20 ms |
| The coordinator | | | | 2.35 | 0.05 | 0.00 | 0.34 | |

| `transformer`, c87b48f7 | 50% | 90% | Last | Computing | Sending | Disk | Waiting | For |
|---|---|---|---|---|---|---|---|---|
| trained and declared | 1.13 | 1.87 | 4.03 | 0.81 | 0.12 | 0.00 | 0.28 | the same |
| saved | 1.71 | 2.31 | 4.38 | 0.06 | 0.16 | 0.00 | 0.32 | the same |
| sealed | 3.49 | 3.50 | 4.44 | 0.15 | 0.06 | 0.00 | 1.56 | the last of the general expert's 950 authors |
| committed | 4.02 | 4.02 | 4.51 | 0.07 | 0.04 | 0.00 | 0.52 | the last group's sum |
| served | 4.76 | 5.13 | 48.7 | 0.35 | 0.14 | 0.00 | 0.27 | the step, the fit, and a prediction within 40 ms |
| The coordinator | | | | 4.44 | 0.07 | 0.00 | 0.78 | |

**Why the last ones were last.** With `neural`, the last authors had trained for three to four times the median, had needed over a second to save, or had just woken from a pause. The last clinics to be served had reported their versions on time, and then repeated
predictions that missed the latency limit. That now adds 0.5 and 0.9 s to the p99, against 0.1 s in 0.4.0. Some machines lost half their time to the hypervisor, but the predictions' higher priority may add to it: a repeated
probe takes three quarters of a core. No run separates the two.

| Change | Its effect at this size |
|---|---|
| [Early seals](early-batches.md) | The transformer's median clinic waits 0.5 s from its seal to its commit, instead of 1.4. |
| A follower gets only its own heads during the merges (51806e11) | We suspected it of the worse all current. Without it, the other experts were listed 0.6 instead of 1.5 s after the reported p99, but that p99 was 0.8 s later, and all current no better. The coordinator's steal had doubled, so the gain is uncertain. It stays. |
| Smaller batches in a large network (68fdcea3) | Round 27 scored 58.8 instead of 59.2, and the median training still took 0.8 CPU-s on these slower cores. An hourly round does not need that trade, so full batches are the default again, which makes the round above optimistic. |

**What stands in the way.** The coordinator's thread was busy for 87% of both rounds, with a flat profile; [its remaining ideas](coordinator-per-contribution.md) need several processes or native code. The transformer's seal comes
1.8 s after the median save, because 99% of every link class must be included. A prediction with this encoder takes 28 of its 40 ms in the median, so "served" needs idle cores or a smaller encoder.

## The question for 0.6.0

Do reports and records by group, and a cheaper coordinator, shorten the round of 1,000 real clinics? Simulated clinics show the coordinator's CPU time, but neither the last authors nor the predictions.
Earlier clusters differed too much for a comparison, so 49f2097e and the new commit run alternately on the same 126 machines: three times each with `neural`, with ten counted rounds, and then with `transformer`
as far as the budget allows. `storage-peers` and `failure-at-peak` take 26 machines. A rehearsal on three machines checks the scripts first.

The round's design has not changed since c87b48f7, so its tables above are the ones before this work.
One short run of the first changes comes before the comparison, with a profile of the coordinator, so that what it finds can still be fixed.

## Release 0.6.0

`full-size`, rounds 3 to 12, on the same 126 Zen 4 machines, in this order. Each pair shares a seed. The checker found no violation, and the worst round included 99.5%, and 99.4% of the slowest tier.

| Commit | p99; as reported; worst round | All listed; all current | The coordinator's CPU-s | Steal: median machine; coordinator's |
|---|---|---|---|---|
| 49f2097e | 4.39; 4.12; 5.26 s | 4.7; 7.3 s | 7.9 | 11; 11% |
| 75e0884c | **3.35**; 2.88; 3.92 s | 3.8; 5.8 s | 8.0 | 10; 22% |
| 49f2097e | 4.19; 4.16; 5.22 s | 4.6; 5.8 s | 7.0 | 8; 11% |
| 75e0884c | **3.27**; 3.07; 3.83 s | 4.2; 5.9 s | 9.8 | 10; 12% |
| 49f2097e | 3.78; 3.72; 5.65 s | 4.2; 6.9 s | 5.6 | 16; 7% |
| 75e0884c | **3.07**; 2.74; 4.29 s | 3.4; 6.0 s | 5.8 | 15; 8% |

The p99 fell by 19 to 24% in each pair, and is still 2.8 to 3.0 times the limit of 1.1 s. All current was no better in the second pair. The coordinator's total CPU time rose, because the front ends add to it.
Release 0.4.0 took 3.24 s on its first cluster, so these machines are slower than those.

A first run of 75e0884c preceded these. We overwrote its coordinator's record before we had copied it, so it has no figures; its rounds closed after 5.4 to 7.6 s, like the other three.
The short run of a2c0c54f, on other machines with 2% steal at the coordinator, took 2.64 s, with all current at 4.6 s. We do not know whether the machines explain all of that difference, or the later changes a part.
One of those, the broadcast's wait for the last followers, may delay "all listed" by 0.18 s, and was never timed alone.

| `neural`, the second pair | 49f2097e: 50%, 90%, last | Computing, sending, waiting | 75e0884c | Computing, sending, waiting | For |
|---|---|---|---|---|---|
| trained and declared | 0.78, 1.41, 1.95 | 0.22, 0.15, 0.50 | 0.51, 0.67, 1.49 | 0.16, 0.12, 0.28 | the opening, and the coordinator's reading |
| saved | 1.46, 1.73, 2.90 | 0.05, 0.03, 0.57 | 1.13, 1.31, 2.05 | 0.07, 0.07, 0.55 | the holders, and the group's pass at the coordinator |
| sealed | 2.40, 2.62, 2.99 | 0.10, 0.07, 0.87 | 1.87, 1.99, 2.05 | 0.04, 0.03, 0.52 | the last authors, and the seals' queue |
| committed | 2.94, 3.07, 3.35 | 0.07, 0.07, 0.35 | 2.22, 2.24, 2.42 | 0.03, 0.05, 0.33 | the sums and the commit |
| served | 3.46, 3.89, 6.77 | 0.12, 0.10, 0.26 | 2.50, 2.67, 14.1 | 0.06, 0.05, 0.19 | its heads, and a prediction within 20 ms |
| The coordinator | | 3.61, 0.04, 0.24 | | 2.49, 0.01, 0.20 | |

No phase spent over 0.01 s on the disk. The coordinator's computing now includes its front ends.

`transformer` ran last on those machines, once, with its default batches: p99 **4.68 s** (4.56 as reported), all listed 5.2 s, all current 7.5 s, and at least 99.7% included. That is 1.95 times its limit of 2.4 s, although the limit
still counts the former training time. The budget allowed no run of 49f2097e beside it, so its 6.7 s are no controlled comparison.

| `transformer`, 75e0884c | 50% | 90% | Last | Computing | Sending | Disk | Waiting | For |
|---|---|---|---|---|---|---|---|---|
| trained and declared | 0.66 | 1.18 | 2.44 | 0.45 | 0.09 | 0.00 | 0.19 | the opening |
| saved | 1.54 | 1.85 | 3.14 | 0.12 | 0.32 | 0.00 | 0.42 | the holders and the coordinator |
| sealed | 2.60 | 2.60 | 3.14 | 0.09 | 0.09 | 0.00 | 0.87 | the general expert's last authors, mostly rural ones that upload for a second |
| committed | 3.17 | 3.17 | 3.26 | 0.07 | 0.16 | 0.00 | 0.41 | the last groups' sums |
| served | 3.76 | 4.22 | 5.89 | 0.18 | 0.17 | 0.00 | 0.21 | the step, the fit, and a prediction within 40 ms |
| The coordinator | | | | 3.15 | 0.05 | 0.00 | 1.01 | |

**Why the last ones were last.** The last authors had trained for two to four times the median, or had needed over a second to save. The last clinics to be served had reported on time, and then missed the
prediction's limit for 5 to 90 s at under 50% of a core, which points to the machines that lost two thirds of their time to the hypervisor. The samples add 0.2 to 0.5 s to the reported p99.

**Each change's own gain** was measured only in smaller benchmarks, and some changes have none:

| Change | Its own gain |
|---|---|
| [Reports and records by group](group-saves.md) | A quarter of the reports' messages, and an eighth of the rule checks. The gain in CPU time is within the noise. Seals by group [existed](early-batches.md). |
| [Front ends](front-ends.md) | 18% of the main thread, for 9% more CPU time in all |
| [Less work in the peak](round-peak.md) | About 0.2 CPU-s a round at 1,000 clinics, and 30 at 12,000 |
| [Subscriptions at the current roots](step-routes.md) | Unpushed steps fell from 3.3 to 0.2% (simulated) |
| [The holders' path](holder-path.md) | A third of a storage peer's CPU time |
| [Kernels for `neural`](neural-kernels.md) and [for BERT](transformer-kernels.md) | A note's encoder: 5.1 to 3.2 ms. The transformer's training: 0.9 to 0.33 CPU-s. |

**What stands in the way.** The wrong guess was that reports dominate the coordinator. Saves took a sixth of its time, and seals, plans and commits cost more for each contribution than its save does.
The clinics still wait for 1.9 of the first 2.7 s, while the coordinator computes for nearly all of that time. Its core alone replays a round in 1.0 CPU-s with a flat profile, so the targets need the pending
contributions in arrays, in the ledger's state too, or a coordinator that is divided by expert.

The 200-clinic runs (d76cbaa3, 27 machines) are in [performance.md](../docs/performance.md#the-round). In its first four counted rounds, `storage-peers` took 7.4 to 10.4 s with 49f2097e, and 3.2 to 4.1 s now.
