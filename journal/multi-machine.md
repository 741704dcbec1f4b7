# Full size and real faults on many machines

The first part describes release 0.1.0, whose nodes paced themselves. [The second](#the-five-second-round-on-emulated-links) describes the
runs on [emulated links](link-emulator.md).

## Problem

1,000 clinics with 20 MB experts need about 700 GB of memory, and one machine cannot lose power in part. The harness in
`benchmarks/multi_machine` rewrites the addresses in the launcher's configurations and reuses its supervisor, pause
injector and report. Each host pauses 5% of its own 20 clinics, so exactly 50 are paused at any moment, never two on one
host. Rounds have no limit, because the last round of a limited run ends with a long refresh of every expert.

## Method

All figures are measured unless marked. Hardware: AMD EPYC virtual machines with 4 GiB per vCPU, new ones for
each run unless stated. Their speeds differ by up to 2 x, and their traffic goes through tunnels that use their own
cores, so runs on different machines are not a controlled comparison. Rates and round trips are enforced by the nodes.

Full size is 50 hosts with 8 vCPUs, the coordinator on 4 and the checker on 2, with the commands in
[docs/multi-machine.md](../docs/multi-machine.md). The lower bound is 17.85 s (calculated). The checker reads from and
submits to the 750 clinics above the rural tier, probes every holder, and reads the whole ledger; it takes server bytes
from the coordinator's meter. Rehearsals are 60 clinics on 3 such hosts.

## Runs

| Run | Commit | p99 of each round, s | Worst inclusion (rural) | Peak RSS, GB: hospitals' median, maximum | Checker |
|---|---|---|---|---|---|
| Rehearsal | `164553e` | 27.8 20.5 25.3 24.0 20.9 | 99.3% (99.1%) | maximum 2.21 | 0 violations |
| Rehearsal, 40 s | `9537e64` | one round, closed at 24.6 | | | not run |
| **Full size 1** | `9537e64` | 33.2 25.5 25.8 25.7 25.5 25.7 25.9 25.1 25.8 25.7 25.7 | 98.5% (98.1%) | 1.59, 2.03 | 0 violations, rounds 1 to 8 only |
| Rehearsal | `788618e` | 26.1 21.0 23.2 20.9 21.2 22.1 21.6 21.6 | 99.3% (98.2%) | 1.42, 1.76 | not run |
| Rehearsal, real training | `788618e` | 7.6 22.9 28.2 | 99.4% (98.9%) | 2.05, 2.20 | not run |
| Faults, 17 machines | `1736d8f` | see below | | | 0 violations |
| **Full size 2** | `7ce614b` | 29.8 27.8 27.1 27.4 31.0 27.7 28.9 27.4 26.6 26.7 27.0 | 99.8% (99.4%) | 0.87, 1.23 | 0 violations |
| Allocator trial | `8af1f6b` | failed: no node started | | | |
| Allocator at 2 MB | `82cc796` | 30.0 26.8 26.3 | 99.9% (99.7%) | 0.83, 1.25 | not run |
| Allocator at 4 and 8 MB, same machines | `82cc796` | 27.2 31.3 26.6 | 99.9% (99.6%) | 0.88, 2.97 | not run |
| Real training, same machines | `542ab8d` | 9.6 26.5 56.7 31.3 | 99.8% (99.4%) | 1.21, 3.34 | not run |
| **Full size 3**, `--seed 3`, same machines | `532ee8d` | 27.8 25.9 26.0 25.7 26.0 26.0 26.3 26.0 26.2 26.0 26.1 26.0 26.1 | 99.96% (99.83%) | 0.87, 1.03 | 0 violations |

The failed trial paired a newer harness with an older copy of the package, and its start was not checked; it cost
60 core-hours. The harness is now copied from the same commit as the package.

## What the runs found

**Rounds closed 20 to 42 s after the last clinic was done** (full size 1, rounds 1 to 5). Wrong guesses: the 20 s timeout
of a busy source, then a refresh that blocked the trainer. Polling all clinics showed many still on the old shared
version, and the ledger named a 20 Mbps clinic as its holder in exactly those rounds. It had been chosen when few clinics
were connected. Holders are now replaced when a peer is four times less loaded for its bandwidth; in full size 2 rounds
closed 1 to 3 s after p99.

**Both holders of a head were paused** in round 2 of full size 1. Two lineages deferred, and inclusion missed 99%. Head
holders are now probed quickly in every phase, and a third root keeps a spare copy.

**Staleness grew by one in every round**, to 10, while refresh moved 45 GB a round as whole 20 MB experts. Refreshing by
steps kept it at 8 or less in full size 2, but not in full size 3.

**Memory** had three causes.

| Cause | Evidence | Change | Effect |
|---|---|---|---|
| glibc kept freed experts | 0.99 GB median on clinics that hold nothing | One arena, mappings from 2 MB | 0.75 GB |
| The same two hospitals were paired in all their groups | 165 to 186 contributions a round on one connection; its 128 MB write buffer overflowed and aborted it, failing 2,209 forwards in full size 2 | Ties are broken by a hash of name and load, and transfers share a connection's window | No abort in 6 rounds; the maximum stayed at 1.25 GB, so this was not the main cause, as first guessed |
| The least loaded peer was the spare root of every lineage (from the code) | A hospital back from a pause reached 2.97 GB | A spare is a peer that is not a root already | Maximum 1.03 GB in full size 3 |

A multiplicative hash for the ties left one pair with 5 of its 8 groups; BLAKE2s leaves at most 3. Full size 2 was 1.7 s
slower than full size 1, mostly between seal and commit. Page faults from the new allocator setting were the guess, but
thresholds of 4 MB (mapping) and 8 MB (trimming) showed no clear gain in three rounds, so 2 MB stays and the cause is not
established.

**Real training** (`--model builtin`, generated notes) reached 55.5, 62.4, 67.6 and 70.2% accuracy; round 1 trains one
expert only. Clinics peak at 1.1 GB in the median, and rounds close 8 to 32 s after p99. In round 3 no lineage sealed before
42.7 s and most sealed at that instant, because the round waits for every live clinic's intent. The likely cause is a rural
clinic, back from a 55 s pause, whose trainer was still downloading experts for the previous round's evaluation. The
trainer's loader now gives up when its round ends; that run was not repeated.

## Result: full size 3

| Figure | Measured | Target |
|---|---|---|
| Round time p99, median of 13 rounds | 26.0 s, 1.46 x the bound | 30 s |
| Worst round | 27.8 s, 1.07 x the median | 1.5 x |
| Server bytes | 42 to 44 MB a round, 0.0017% | 0.1% |
| Peak RSS | **Miss:** 3 hospitals at 1.003 to 1.034 GB; the other tiers at most 0.85 GB | 1 GB |
| Worst staleness, paused clinics included | **Miss:** 11 rounds, with 41 to 44 GB of refresh a round | 8 rounds |
| Host CPU | 34% in the median host, 49% in the busiest; near 100% at its peak | |
| Coordinator CPU, with the checker's requests | 10 to 13 s a round; 17 s in round 1 | |

The slowest clinics are rural. In a typical round, in seconds from its opening:

| Event | Time | Cause of the increase |
|---|---|---|
| Median rural clinic has saved | 18.9 | Its uplink |
| Last lineage seals | 21.3 | It waits for the slowest upload, often one that was hedged after a holder's pause |
| Last lineage commits | 23.1 | Reduction, fsync and the ledger: 1.8 s |
| The other tiers are done (p99) | 24.5 | Relay, download and apply |
| Rural clinics are done (p99) | 26.6 | Most lineages are some rural clinic's last upload and commit late, and each step takes 0.9 s to download |

Next ideas, not tried: a limit on a hospital's concurrent reductions for memory, and refreshing the stalest expert first.
A rural downlink needs 21 s (calculated) for the steps of all 24 experts, so a paused rural clinic catches up slowly.

## Faults on 17 machines

The schedule and the counts are in [docs/multi-machine.md](../docs/multi-machine.md). It passed on its first and only run,
and was not repeated on later commits. Only the checker's printed report was kept: its history was not copied before the
machines were released. Two observations:

- After a power loss one holder logged 12 blobs of old versions as corrupt or missing. The store deleted a released blob's
  file before the transaction that removed its pin, so the pin came back alone. Files are now deleted after the commit.
- After each 8 s one-way partition of the coordinator, the round closed 7 s after the heal, presumably because of TCP's
  retransmission backoff.

## Full size after the transfer changes

The same commands with `--seed 4`, after one rehearsal on 60 clinics, and on new machines for each commit.

| Run | Commit | p99 of each round, s | Worst inclusion (rural) | Peak RSS, GB: median, highest three | Checker |
|---|---|---|---|---|---|
| Full size 4, stripes | `6c604dc` | 29.2 26.1 26.4 26.0 26.7 26.3 26.6 26.7 26.5 26.2 26.5 | 99.75% (99.72%) | 0.63; 0.99, 1.07, 1.19 | 0 violations |
| Real training | `6c604dc` | 11.0 27.1 34.2 32.2 31.5 | 99.79% (99.12%) | 1.08; at most 1.58 | not run |
| **Full size 5**, tree | `2362713` | 29.3 25.9 27.2 26.4 26.6 26.5 27.0 26.8 26.6 27.1 28.4 | 99.96% (99.83%) | 0.64; 1.00, 1.02, 1.06 | 0 violations |

The changes that gained 2 s on `scaled` gained nothing here: the medians are 26.5 and 26.7 s, against 26.0 s on the earlier
machines. The uploads were already on time. Some 40 lineages then merge at once, and in full size 5 a tenth of the
merges took over 4 s. The worst staleness was 8 rounds in both runs. The median clinic's peak fell, but two hospitals still
pass 1 GB. A limit on the merges for which a peer is a root at once is the next idea for both.

## The five-second round on emulated links

`benchmarks/speed` replaced both `benchmarks/multi_machine` and the single-machine presets. Every machine provisions its own nodes
with the launcher's code from a bundle of keys, so nothing is readdressed. Pauses follow one seeded schedule on the wall clock: with 8
clinics a machine, a schedule for each machine would have started with 125 clinics paused instead of 50.

All runs are `full-size` on VMs with 8 vCPUs and one pinned vCPU for each clinic, unless stated. New machines were used for most, so
the differences between runs are not controlled, and several changes landed between any two.

| Commit | Clinics | p99 of the measured rounds, s | All current, s | Counts | What it showed |
|---|---|---|---|---|---|
| `eb9b3d5` | 200, `builtin` at 1.3 MB, two for each vCPU | 3.9 4.1 3.9 5.1 4.3 3.7 3.7 3.8 | 7.8 | No: 98.6% | With updates of 182 KB and little computation, the network alone allows under 5 s. |
| `f0ffb67` | 40 | 6.6 4.6 6.0 5.6 10.7 7.1 | 8.6 | Too short | One hospital with 1,546 notes trained for 4 to 6 s beside its merges. One machine wrote 101 GB in 16 rounds. |
| `058b13e` | 200 | 3.9 6.9 4.3 3.8 4.3 | 5.9 | No: rural 98.3% | Rounds closed 4 s after p99. The outliers were first blamed on paused relays; in fact all relays fetched a step from one 20 Mbps holder. |
| `9e6d3b8` | 200 | 3.7 3.6 4.5 4.5 3.3 3.3 4.4 3.8 4.5 4.1 | 5.9 | No: 98.8%, rural 97.6% | A clinic that had just woken first finished the round in which it was paused, and was left out. |
| `09714dc` | 1,000 | 5.5 7.8 5.0 6.0 5.8 5.6 5.6 5.8 5.8 7.8 | 7.6 | Yes | Expert 0 committed last in most rounds, 1.8 to 4.7 s after its seal: its roots multiplied hundreds of contributions themselves. The harness's own status polls loaded the coordinator. |
| `56539b2` | 400 | 5.5 6.1 4.5 4.7 4.8 4.6 | 5.9 | Too short | One 100 Mbps clinic uploaded 35 MB a round, and one cohort of 130 was a second late in every round. |
| `b1d9595` | 1,000 | 5.3 4.7 4.8 4.5 5.7 4.8 4.7 5.1 5.1 4.1, then unmeasured 7.2 5.1 4.3 5.1 6.4 | 7.2 | Yes | The published run. |

| Benchmark | Commit | p99 of the measured rounds, s | Remark |
|---|---|---|---|
| `firewalled` | `21982b1` | 6.6 6.0 6.2 5.5 5.6 5.9 6.1 5.8 6.2 6.1 | Counts. |
| `failure-at-peak` | `21982b1` | Added: root 0.3, holders 1.9, cut off 0.3 | The harness crashed on half the machines when the coordinator was killed. |
| | `56539b2` | Added: root -0.2, holders 3.6, cut off -0.4, coordinator killed 2.5, frozen 1.9 | Counts. Each is the worst of three rounds, against the median of the three before all faults. |
| `int4`, 20, synthetic | `9e6d3b8` | 34.5 25.6 28.2 27.4 27.7 25.6 27.5 27.4 | Lost batches drove the uplink estimate down. Then the 24 GB disks filled, as they did in round 5 with 200 clinics on 13 machines. |
| | `21982b1` | 23.7 23.0 23.1 25.0 23.8 25.5 22.2 28.1 21.9 25.6 | Counts. Two clinics on 3 vCPUs. |
| `int4`, 200 | `b1d9595` | 28.5 29.0 33.3 32.5 30.9 28.0 33.1 30.5 29.2 36.4 | Counts. Four clinics on 4 vCPUs. |
| `hot-expert`, 1,000 | `b1d9595` | Lost | The next run was started before this one had ended, which also ruined `hot-expert-readers`. From the records that survived, 5 of 17 rounds took 15 to 25 s to close, and the others 7 to 13 s. |
| `hot-expert`, 400 | `8cf75be` | 5.2 5.0 5.0 6.5 5.0 5.4 5.2 21.5 8.8 8.3, then 7.9 26.9 | Rural inclusion fell to 89 to 94%. The hot cohort itself cost nothing visible. The matcher made 21 splits in round 7, and from round 9 whole experts were downloaded: 10 to 36 GB a round. The published `full-size` run had no split. |
| `tiny`, one machine | `149ca27` | 6.7 4.7 4.6 3.9 5.3 5.3 5.1 6.1 5.5 6.2 | Rural inclusion 98.8% in one round. |
| | `952da0a` | 4.7 4.6 5.1 3.4 8.7 3.4 3.8 4.8 8.8 3.2 | A timeout stopped the checker. Release 0.1.0 took 4.0 s, without the checker and without keeping all experts. |
| Release 0.1.0, 200 | `a601946` | 76 42 46 48 53 50 57 52 56 49 | Two clinics for each vCPU and one forwarder for each hospital; 1% of the packets were over 100 ms late, so it was repeated. |
| | `a601946` | 59 45 46 46 52 47 46 50 54 53 | Rural inclusion 98.9% in one round. Its self-paced rounds with real training had taken 27 to 34 s. |
| `baseline`, 200 | `960e067` | 207 98 121 | Stopped after 11 minutes. |
| Star, 1,000, one machine | `149ca27` | 43.4; all current 131 | Unfair: one forwarder carried the server's whole link. |
| | `e0c3c7a` | 12.0; all current 50.0 | With a TUN queue for each forwarder. 1.29 x its bound. |
| 20 clinics, 4 MB, one machine, alternating | `a601946`, `e96d5fb` | Medians 9.63, 8.64, 8.58 against 2.83, 2.76, 2.42 | 3.1 x. At this size our round is 10 x its bound, and the last merge commits about a second after the last seal. |
| Flower, 200, one machine, alternating | `e96d5fb` | Medians 21.75, 14.95, 15.26 against 1.39, 1.35, 1.41 | 11 x. Self-paced and without round trips it had been 27 x. |
