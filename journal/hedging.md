# Slow peers, mass pauses and small networks

*Virtual* figures are the other clinics' p99 with 60 real nodes and 32 experts on the virtual clock, which has no bandwidth limits. A round
without a fault takes 1.12 s there. *Fleet* figures are single runs of ae91375, whose coordinator had one more log line in the fault run.

## The last clinic of 1,000

**A wrong guess.** We suspected the order of a download's sources for the 30 to 99 s of the last clinic. In fact every clinic listed every version within
9.1 s. The late ones all ran on two slow VMs of the 125. There an isolated prediction mostly took 25 to 100 ms, so the probe's back-off kept it
above the limit of 30 ms. The rule is unchanged; the phases now also show when the versions were listed.

## A holder at 5% speed

At 200 clinics it delayed the clinics behind it as a relay by 2 s. It had already trained, so it kept its roles, and the next round waited for its updates too.

| Change, cumulative; virtual, mean of 5 seeds | The fault's round, s | The next, s |
|---|---|---|
| Before | 1.61 | 3.70 |
| Hedged downloads and a backup relay, instead of postponing a silent source | 1.43 | 2.63 |
| Serving late marks a clinic as slow, and costs it the next grace period | 1.41 | 1.13 |

Hedging at the holders was rejected: 900 clinics would open connections to three peers at once. A backup relay at most doubles a relay's load.

On the fleet, with 100 clinics, the next round took 0.3 s longer than usual. In the fault's round 98 clinics served within 2.3 s, and one after 4.3 s, for one
expert. Its background downloads probably counted as a busy downlink, which suppressed the hedge. They no longer count for an urgent download; that gain is not
measured. It may instead have needed a package of over 256 KiB, which is not hedged.

## A third of the clinics paused

| Change, cumulative; virtual | Mean of 5 seeds, s | Of 10, s | Kept |
|---|---|---|---|
| Before | 3.04 | 3.11 | |
| Hedged downloads | 2.69 | | yes |
| One observation period for an outage, instead of doubling every timeout | 2.41 | | yes |
| Other changes of the coordinator, not traced | 2.62 | 2.65 | |
| A new plan as soon as an input has no live holder | 2.48 | 2.59 | yes |
| Authors repeat lost uploads before the seal | 2.43 | 2.54 | no: too little for its server bytes |
| That, and an upload retries more than once | 2.42 | 2.53 | no |
| Or that, and the repeated upload is pushed | 2.40 | 2.50 | no |

On the fleet the round took 1.7 s longer with 100 clinics; it had been 2.3 s with 200. All 33 clinics were marked absent within 60 ms of each other.

**Open.** If all three roots pause between a commit and its first download, no running clinic has the version or its inputs. Its cohort then waits for the
pause to end. Three of five seeds hit that when the pause began at 0.75 s, during the commits.

## Refresh behind remainders

After the coordinator's takeover, a 20 Mbps holder uploaded at its full rate for 38 s, and downloaded almost no background step in that time. Uploads for
remainders counted as urgent, and a long urgent upload suspends the refresh. They no longer count. The gain is not measured.

## Twenty clinics

Ten holders share about 50 lineages, so each computes about 16 merges in a round, and then as many remainders of about 0.4 CPU-s. The merges take
about 1 s after the last seal. Holders use 95% of their core with a gap of 4 s, and 80% with 10 s. Round 2 takes about 1 s longer than later ones.

**A failed attempt.** The busiest of a merge's three roots computed it after its other merges, and remainders waited for all merges. With 20 virtual clinics and
80 ms a merge, that saved 0.28 s. On the same four VMs it gained nothing, so it was removed.

| Fleet, 20 clinics; median of 3 or 4 rounds | p99, s | All current, s |
|---|---|---|
| Gap 4 s, without the ordering | 2.59 | 2.96 |
| Gap 4 s, with it | 2.86 | 3.15 |
| Gap 10 s, with it | 2.48 | 2.83 |

The 8 to 14 s until all were current on one machine did not recur on the fleet, and one idle machine was not measured again. On a saturated one with 9 clinics, the
prediction probes added up to 6 s after the versions were listed.
