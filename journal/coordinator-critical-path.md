# The coordinator's work between a round's opening and its announcement

**Problem.** Round time p99 was 2.53 s at 200 clinics and 3.7 s at 1,000, where the coordinator's core was saturated for the first 3 s
(short-round.md). `control_plane` took 2.1 to 2.8 CPU-seconds a round at 1,200 clinics, against a target of 1 (control-plane.md).

## Roofline

`perf` gave the interpreter 69% of the CPU time, the kernel 14%, msgspec 5% and OpenSSL 5%. A bare Python TLS socket took 19 us to send a short
frame over loopback and 11 us to receive it, with 1,200 connections on a loaded machine. The rest of this table is calculated.

| At 1,200 clinics | Least work | CPU-seconds |
|---|---|---|
| Frames | 8 a clinic, 2,000 of holders' reports and 2,000 probes with their answers, at 15 us | 0.23 |
| Bytes | 24 MB of heads and 12 MB of the rest, at 0.8 ns | 0.03 |
| Messages | 38,000 to decode at 1 us | 0.04 |
| Contributions | 9,600, each assigned, saved, planned, merged and released, at about 4 us a step | 0.19 |
| Ledger | Encoding, compression, five witnesses and the local copy | 0.08 |
| Sum | | 0.57 |

The target is under twice this, so it leaves the event loop, the failure detector and every layer of Python 0.4 s in all.

## The benchmark lacked a real round's work

It had no idle time, remainders, shared updates or API pollers. `--deployed` adds them, which raises the cost of a clinic by 40%. Cohorts,
signatures, pauses and latency are still missing. In a round of `tiny`, which has the first three, the state machine was a fifth of the profile.

## Changes

The machine's load average was 60 to 130, so whole runs on it decided nothing. For the state machine we recorded one run's events, and replayed them in one process:
the least time of six replays, with all variants running side by side. Shares are of py-spy profiles before and after.

| Change | Its own gain |
|---|---|
| A save has one lookup of its reports, inline ledger rules and dispatch by `type`; releases share a message | Replay: 1,035 to 860 ms a round |
| Intents, outcomes and `Served` are handled by clinic or lineage | Replay: 79 to 67 ms for outcomes; nothing in the total |
| A plan looks each contribution up once | Replay: 140 to 127 ms for the seals |
| These three together | 1,035 to 833 ms; in a quieter minute 706 to 581 |
| A plan is encoded and compressed once for its three roots | 3.0% to 1.1% |
| Placement compares a large group's holders only with faster peers | 1.9% to 1.1% |
| Deficits are updated by expert; live clinics are counted from sets; polls read the meter at most once in 1 ms a connection | `build_status`: 5.1% to 1.4%. `under_replicated_count` is no longer cached. |
| A reader at the ledger's end is served from memory | Its 1.3% on the archive's thread, which holds the GIL, fell below the profile's resolution. |
| An author waits for a receipt as long as for any answer, 4 ms a clinic | Repeated declarations were a sixth of an overloaded coordinator's profile. Not measured afterwards. |
| The dashboard's history waits for the close; probe intervals are adjusted less often above 2,000 clinics | 2% moves, and no figure |
| A clinic gets its heads at its last merge, and otherwise twice a broadcast period instead of six times | 4,220 to 2,400 frames a round, on the dedicated machine |
| A holder's first 60% of reports wait six times as long | 8,680 to 5,990 frames |
| Clinics are not probed at the start of a phase, substitutes not after the seals, and relays faster only when needed | 1,750 to 1,190 probes |

## Results

Three alternating runs on a dedicated 32-core AMD EPYC machine, twice. Other changes landed in between, among them a costlier byte meter (about 2%).

| | 0830e3b | 36a4a50 | 0830e3b | 4217adf |
|---|---|---|---|---|
| 1,200: CPU-seconds | 2.22, 2.65, 2.53 | 2.33, 2.12, 2.04 | 2.05, 2.23, 2.08 | 2.00, 1.86, 1.80 |
| 1,200: served p99, s | 2.59, 2.81, 2.78 | 2.94, 2.62, 2.66 | 2.56, 2.62, 2.54 | 2.71, 2.59, 2.63 |
| 1,000 `--deployed`: CPU-seconds | 2.82, 3.34, 2.76 | 2.51, 2.36, 2.11 | 2.46, 2.45, 2.56 | 2.53, 2.19, 2.55 |
| The same: served p99, s | 2.62, 2.94, 2.51 | 2.54, 2.49, 2.42 | 2.42, 2.41, 2.43 | 2.53, 2.46, 2.53 |

**That is 11 to 16% less CPU time for 26% fewer frames, no shorter round, and a miss.** We had expected 45%. These rounds are bound by the simulated uploads.

One run of 4217adf with 12,000 clinics had rounds of 15.4 and 21.2 s, for 16.1 and 17.0 CPU-seconds (22.1 before); its host was contended. After a kill with a wiped
disk the coordinator answered after 22 s, and all clinics had reconnected after 71 s. The interrupted round closed after 58 s, with 91% of the contributions.

Two changes of 4217adf that 36a4a50 lacks were then removed. The result was not measured again.

| Removed | Why |
|---|---|
| Shared updates are downloaded after the last seal | It moved 0.15 CPU-seconds from the saves to the merges, and is the likely cause of the later p99 with `--deployed`. |
| Garbage is collected only after the close | 31 to 35 ms a round became 20 to 31, but with `--deployed` 22 to 24 became 34 to 44. |

## Not built, and wrong guesses

| Idea | Finding |
|---|---|
| Handle frames in batches, for cache locality | The state machine took 0.87 s in a tight replay and about 1.05 s between system calls, so little is to gain. |
| Garbage collection pauses are large | They were 1 to 5%. |
| One record for a clinic's eight contributions | It saves perhaps 0.15 s, and changes the ledger's format and every reader of it. |
| TLS and the failure detector in front-end processes | This is the remaining large step: they are 45% of the main thread. The meter, admission and the shared parts' transfers all use the connections directly. |
| Holders send heartbeats instead of answering probes | It would halve their frames, about 8% (calculated), but needs a new reserve in the byte allowance. |

On the loaded machine, single phases sometimes took 2 to 30 CPU-seconds, before and after these changes. We suspect page faults of the host
during large writes. None occurred under `perf` or on the dedicated machine, so it is not traced.

**The coordinator is not most of the full-size round's tail.** The roots' logs of the 1,000-clinic run, rounds 9 to 24, split the time after expert 0's seal:

| Step | Seconds |
|---|---|
| The plan reaches the roots | 0.08 to 0.23 |
| Partial sums | 0.19 to 0.44; in four rounds 0.85 to 1.0 on all roots alike |
| The merge, on the first and the second root to finish | 0.09 to 0.48, and 0.12 to 0.87 |
| The second root's report, until the record | 0.02 to 0.26 |
| From the record until 1%, half and 99% of the clinics serve it | About 0.27, 0.36 and 0.6 |

A faster coordinator can save only parts of the first, fourth and last step. The second root is probably slow because it is also a relay, and
merges run at a lower priority than its event loop. The next idea is to exempt the largest lineages' roots from relaying.

## `tiny`

One run of e1f07d6 on a dedicated 32-core machine: 1,000 real clinics, 6 counted rounds, two of them profiled. Medians, in seconds:

| 99% trained | 99% saved | Last commit | Reported p99 | p99 with predictions | All current | Closed |
|---|---|---|---|---|---|---|
| 2.4 | 2.8 | 3.5 | 3.9 (3.5 to 4.4) | 5.2 (3.5 to 8.0) | 8.5 | 7.4 |

All cores are busy until the saves end, so a clinic needs about 90 ms by then (calculated), and the target allows 65 for the whole round. After the commits the
background downloads saturate the cores again, and a prediction that misses its 10 ms is repeated. Between rounds the disk is saturated for 6 s,
because every clinic writes all 64 experts. A profile of 60 clinics had nothing cheap to remove: training was 6% of a clinic's CPU time, the checks of
uploads and the handshakes 2% each, and installing and writing experts, mostly after the round, 9% and 12%.
