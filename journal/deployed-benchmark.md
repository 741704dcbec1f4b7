# Measuring the round as it is deployed

## Problem

The published 4.8 s came from back-to-back rounds without new notes or splits, and "current" meant only that a clinic listed a version.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Whose predictions show that an expert is served? | Every expert at every clinic costs about 0.5 CPU-s a round on a clinic's only core (50 probes of 10 ms, calculated). One expert per clinic cannot see 56 slow first reads. | Every new version at a rotating eighth of the clinics; the others get that sample's median delay. |
| How does a probe reach a given expert? | One batch of 192 texts after each close. | **Failed:** on 5fe5481 the batch materialised every expert, ran into the next round, and held one traced trainer off its core for 1.1 and 1.3 s. Texts are now routed one at a time for a quarter of the gap, and again only after the gate changes. They reach 50 to 61 of the 64 experts. |
| When has a round closed? | The status phase `waiting`. | **Failed:** a standby that has just taken over reports it during an open round, and the next gap was 0 s. The harness uses `run_round_count`. |
| How is a round opened beside a frozen coordinator? | `round open --cluster` asks each server in turn, and waited 5 s for the frozen one: 5.7 s added. | One command for each server: 0.7 s added, on a later commit with 8 clinics. |
| A clinic that is paused after the close, before it is current | It was omitted, which hid every clinic that stayed behind for minutes. | The pause's start is a lower bound on its time. |
| `--shape-links` | It set `link.enforce` and an in-node delay. | An alias of `--emulate-links`. The delay is deleted; the cap stays, because `join --cap-bandwidth` needs it. |

## 5fe5481 at 100 clinics

One run of `full-size --clinics 100 --release 5fe5481` on 13 VMs with 8 AMD EPYC vCPUs, with a 25 s interval and no large hospital. It had the
failed batch above, so it is somewhat too slow. Nine of its 25 gaps were under 6 s. It does not count: round 12 included 98.0%. The checker found no violation.

| Figure | Median | Worst |
|---|---|---|
| Round time p99 | 6.55 s | 7.14 s |
| All current | 12.1 s | 84 s |
| Closed | 13.6 s | 32.0 s |
| A clinic's disk writes in a round | 883 MB | 1,266 MB |
| First prediction from a new version | 53 ms | 371 ms (p99) |

It made 27 splits and 1,188 moves. The server's share was 0.008%, and a clinic's anonymous memory at most 564 MB.

## Why a rural clinic trains for 1.3 s

The guess was waiting: for base weights, the GIL or the core. Stack samples at 50 Hz and each thread's `schedstat` at five rural clinics, in three rounds of that
run, show computation. The 0.4 s is that of a clinic of median size, and the 1.3 s that of the largest.

| Initial notes | Trainer thread running, s | Waiting for the core, s |
|---|---|---|
| 106 | 0.33, 0.24, 0.22 | 0.03 to 0.05 |
| 354 | 0.79, 0.84, 0.46 | 0.06 to 0.12 |
| 623 | 0.60, 0.48, 0.53 | 0.04 to 0.05 |
| 775 | 0.85, 0.67, 0.60 | 0.05 to 0.06 |
| 962 | 1.30, 0.69, 1.02 | 0.17; 1.06 and 1.33 beside the harness's batch |

The dense deltas took 0.2 to 0.6 s, encoding up to 0.24 s, loading bases at most 0.03 s, and the solver the rest. The trainer has niceness 10, so any other
work displaces it: one hospital with 848 notes finished training after 2.0 to 5.4 s, and was the last author of the critical merge in 13 of 25 rounds.
