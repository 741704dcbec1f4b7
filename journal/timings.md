# Timings before and after tuning

Every figure is measured on a dedicated 32-vCPU VM (AMD EPYC), a fresh one for each experiment, with the state
on its disk. The two sides ran alternately, three times each; `a / b / c` lists the three repeats. The tag
`baseline` (960e067) is the first version in which a whole round worked. The VM's host had other tenants. The
checker was not attached to these runs. `python -m benchmarks.speed NAME` is the preset of each command.

## tiny: 5.4 s, a miss (target 5 s)

`peermoe benchmark round --clinics 1000 --model builtin --paused-fraction 0.05 --rounds 10`

| Commit | Rounds | Median p99, s | Worst round, s | PSS, MB | Start-up, s | Server share | Worst inclusion |
|---|---|---|---|---|---|---|---|
| baseline | 5 | 9.47 / 7.80 / 6.15 | 10.89 / 10.77 / 9.85 | 43 | 15.7 / 11.1 / 11.2 | 0.7% | 100% |
| 7bada86 | 10 | 6.94 / 6.26 / 7.18 | 8.36 / 7.65 / 8.25 | 27 | 11.2 / 12.7 / 13.9 | 0.42% | 99.87% |
| 9b8d96a | 10 | 5.41 / 5.40 / 5.45 | 7.02 / 8.14 / 6.35 | 27 | 11.9 / 12.2 / 11.2 | 0.44% | 99.79% |

- The baseline got five rounds, because one round in five stayed open for 47 to 61 s. Early rounds are the slow
  ones, so its median is not comparable with one over ten. Over rounds 1 to 5, 7bada86 has 7.45 / 6.40 / 7.35 s,
  inside the baseline's range, and 9b8d96a has 5.64 / 5.68 / 5.42 s.
- 9b8d96a ran later, on another VM, and not alternately with the other two. Among other changes it hedges small
  partial sums and batches the encoding; their separate gains were not measured.
- Memory misses its target of 20 MB too, and one repeat's worst round is 1.51 x its median.
- The bottleneck is the clinics' CPU: about 1,550 CPU-seconds for ten rounds with start-up, or over 4 s of all 32
  cores a round. The median clinic has saved after 4.5 s in round 2 and after 2.4 s in round 10. Sealing adds
  about 0.7 s, the merge 0.2 s and the fetch 0.4 s. The next step is a profile of the clinics in rounds 2 to 5.
- The coordinator uses 10 CPU-seconds in round 1 and 2 to 3.6 afterwards.

At 200 clinics and five rounds, the baseline has 1.60 / 0.98 / 0.94 s and 7bada86 has 1.02 / 1.01 / 0.97 s. PSS
falls from 37 to 26 MB, and the server share from 2.1% to 1.1%.

## hot-expert: 2.1 x the bound, a miss (target 2 x)

`peermoe benchmark round --clinics 700 --model-option hot_clinic_fraction=1 --shape-links --paused-fraction 0.05
--rounds 10 --reduction tree|striped`, on 09e9333. The bound is 2.98 s. My timeouts were too short, so no run has
the ten rounds that the target requires. The fetch is the time from the commit to p99.

| Size | Reduction | Rounds | Median p99, s | Ratio to the bound | Fetch, s | Peak slots (limit 64) |
|---|---|---|---|---|---|---|
| 1 MB, link scale 0.05 | tree | 7 | 6.28 / 6.20 / 6.37 | 2.11 / 2.08 / 2.14 | 1.73 / 1.79 / 1.64 | 26 / 25 / 27 |
| 1 MB, link scale 0.05 | striped | 7 | 6.25 / 6.93 / 6.55 | 2.10 / 2.33 / 2.20 | 1.79 / 1.58 / 1.68 | 25 / 28 / 26 |
| 20 MB | tree | 2 / 3 / 2 | 16.22 / 8.30 / 13.08 | 5.45 / 2.79 / 4.40 | 2.81 / 1.90 / 2.69 | 32 / 31 / 29 |
| 20 MB | striped | 2 / 4 / 3 | 14.38 / 7.95 / 10.65 | 4.83 / 2.67 / 3.58 | 3.53 / 1.65 / 2.47 | 60 / 37 / 33 |

- The fetch is over 40 x faster than fan-out from two holders (77.5 s, see comparisons.md).
- Striping gains nothing that these runs can resolve at 1 MB. At 20 MB it was ahead in each pair, but the rows
  measure the machine: kernel time exceeded user time, the host was contended, and round 1 is in the median.
- At 1 MB the last saves take until about 3.0 s, the seal comes at 3.2 s, the merge takes 1.0 s and the fetch
  1.7 s, of which a rural download is 0.85 s. The worst round is 8.7 s with the tree and 9.0 s striped.
- Inclusion was at least 99.7%. One round of the third tree repeat had 98.8% in the rural tier.

## 200 clinics on scaled links, failure-at-peak and control-plane

To save time, five jobs ran side by side, the clusters pinned to 6 cores each and control-plane to 8. That was a
mistake for round 1, which was short of CPU, and the timeouts then cut the last round from each cluster's run.
The common options are `--clinics 200 --expert-size 1MB --shape-links --link-scale 0.05 --latency-ms 20:80`, and
the bound is 17.86 s. All rows but the first are on 9b8d96a.

| Run | Round 1 p99, s | Round 2 | Round 3 | Worst rural inclusion |
|---|---|---|---|---|
| baseline, 5% paused | 40.2 / 34.1 / 27.2 | 27.5 / 28.3 / 28.4 | | 100 / 100 / 100% |
| 5% paused | 40.7 / 31.7 / 27.1 | 24.7 / 24.4 / 23.3 | | 99.4 / 99.7 / 100% |
| no fault | 38.6 / 32.4 / 28.2 | 24.5 / 24.4 / 24.6 | 25.4 / 23.8 / 24.8 | 99.75 / 99.75 / 98.5% |
| coordinator killed at 32 s, down for 2 s | **46.1** / **35.8** / 29.3 | 25.1 / 24.2 / **24.1** | 24.5 / 24.6 / 24.4 | 99.75 / 98.5 / 98.25% |

- The bold rounds had the kill. Against the same round without it, it added 7.5 / 3.4 / -0.5 s (limit 7 s), and
  the second and third repeats do not count, because of their inclusion. So failure-at-peak is not met here.
- The reducer's kill was scheduled for round 4, which no run reached: it is not measured.
- Rural contributions were left out even without a fault, in 5 of 9 rounds. 636d75d, which stops hedge storms
  under CPU starvation, came after these runs.

`python -m benchmarks.control_plane --clinics 1200 --rounds 2`: 6.32 / 6.41 / 5.84 CPU-seconds for a round of
20.5 s, a miss (target 3), with 32.8 MB of traffic a round and 162 MB of memory. After a kill the ledger was
recovered in 4.0 / 2.5 / 3.3 s, and all clinics had reconnected in 10.7 / 7.2 / 8.3 s.

One later run of `python -m benchmarks.speed failure-at-peak --clinics 30`, on a shared machine, only checks the
preset: the coordinator's kill added 2.2 s and the reducer's 1.5 s, with 100% inclusion.

## scaled at 1,000 clinics: 1.54 x the bound, a miss (target 1.5 x, or 26.8 s)

`peermoe benchmark round --clinics 1000 --rounds 10 --expert-size 1MB --shape-links --link-scale 0.05
--paused-fraction 0.05 --latency-ms 20:80`. My timeouts ended 2a9bd5d after nine rounds, one fewer than the target
requires, and the baseline after one to three of its four. No tenth round could have brought a median under 26.8 s.

| Commit | Repeat | p99 of each round, s | Median | Ratio | Worst inclusion (rural) |
|---|---|---|---|---|---|
| baseline | 1 | 42.0 28.7 31.4 | 31.38 | 1.76 | 99.81% (99.79%) |
| baseline | 2 | 31.0 | 30.96 | 1.73 | 100% (100%) |
| baseline | 3 | 31.5 31.6 | 31.53 | 1.77 | 100% (100%) |
| 2a9bd5d | 1 | 33.6 29.2 28.9 27.4 27.1 27.6 27.3 27.2 27.8 | 27.59 | 1.54 | 99.88% (99.52%) |
| 2a9bd5d | 2 | 33.0 28.4 27.8 28.6 26.9 27.5 27.5 27.3 27.3 | 27.52 | 1.54 | 99.64% (99.36%) |
| 2a9bd5d | 3 | 32.5 30.6 28.3 28.4 28.5 28.2 28.0 27.3 27.1 | 28.33 | 1.59 | 99.67% (99.38%) |

- The medians overstate the gain, because round 1 weighs more in the baseline's. Its three later rounds took 28.7
  to 31.6 s, against 27.8 to 30.6 s for rounds 2 and 3 of 2a9bd5d. The clear gain is that rounds close: three of the
  baseline's six stayed open for 65 s, and none of 2a9bd5d's 27 for more than 39 s.
- It is 3.4 x faster than the best star (94.2 s, on a shared machine; see comparisons.md). The target is 3 x.
- The worst round is at most 1.22 x the median. Server bytes are 0.027%, and a clinic has 60 MB of PSS.
- The refresh moves 2.1 GB a round. The worst staleness is 7 rounds in round 9, and still rising.
- In a steady round 90% of the clinics have saved at 20.5 to 21.5 s, the last lineage seals at 23 to 24.7 s, a
  merge takes 0.7 s, and p99 comes about 4 s after the last seal. The next idea is that last interval, in which the
  rural clinics download several steps in turn.
- The run used about 17 of the 32 cores on average, and the coordinator 8 to 9.5 CPU-seconds a round.

`firewalled` was not measured here.
