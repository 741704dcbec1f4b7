# Timings before and after tuning

## The final commits

Every figure is measured on a dedicated 32-vCPU VM (AMD EPYC), whose host had other tenants. 6c604dc ran alternately
with the tag `baseline` (960e067). `a / b / c` lists three repeats, with `--seed` 1, 2 and 3 unless the command gives
one. The checker was not attached. A run with a bold inclusion rate does not count. Two changes to the code followed,
081d864 and 2362713; only `scaled` was repeated after them. `firewalled` and `failure-at-peak` were not measured here.

### scaled at 1,000 clinics: 1.43 x the bound, met (target 1.5 x, or 26.8 s)

`python -m benchmarks.speed scaled`. The baseline ran `peermoe benchmark round --clinics 1000 --rounds 3 --expert-size
1MB --shape-links --link-scale 0.05 --paused-fraction 0.05 --latency-ms 20:80`. The bound is 17.86 s.

| Commit | Seed | p99 of each round, s | Median | Ratio | Worst / median | Worst inclusion (rural) |
|---|---|---|---|---|---|---|
| baseline | 1 | 41.6 30.9 31.1 | 31.10 | 1.74 | 1.34 | 99.85% (99.79%) |
| baseline | 2 | 33.5 27.4 29.3 | 29.29 | 1.64 | 1.14 | 99.97% (100%) |
| baseline | 3 | 30.6 28.6 27.4 | 28.63 | 1.60 | 1.07 | 100% (100%) |
| 6c604dc | 1 | 28.3 25.4 25.6 25.7 25.5 25.0 25.1 25.4 25.2 25.3 | 25.39 | 1.42 | 1.11 | 99.97% (99.89%) |
| 6c604dc | 2 | 28.4 25.5 25.2 25.4 25.7 25.5 25.3 25.5 25.5 25.5 | 25.52 | 1.43 | 1.11 | 99.95% (99.78%) |
| 6c604dc | 3 | 27.5 25.5 25.4 25.6 25.5 25.3 25.6 25.6 25.7 25.8 | 25.57 | 1.43 | 1.07 | 99.75% (99.88%) |
| 2362713 | 1 | 35.6 26.0 26.2 25.4 26.2 25.2 25.6 25.5 25.4 26.2 | 25.80 | 1.45 | 1.38 | 99.74% (99.88%) |

- Over rounds 1 to 3, 6c604dc has 25.64 / 25.51 / 25.54 s, below the baseline's range.
- 2362713 divides a capped downlink's chunk size among its downloads, so it was checked again, once and on another
  VM. One run cannot say whether that costs the 0.4 s. It was its VM's first run, like the baseline's seed 1, and
  both have a slow round 1 and a slow start-up (18.4 and 25.2 s).
- Start-up takes 8.8 / 8.1 / 8.2 s on 6c604dc, and 9.3 s in the baseline's other runs. PSS falls from 79 to 54 MB.
  The server share is 0.027%, and the upload slots peak at their limit of 64.
- The refresh moves 2.1 GB a round, the worst staleness is 7 rounds, and the coordinator uses 9 CPU-seconds a round.

### tiny: 4.06 / 6.34 / 3.93 s, met in two of three repeats (target 5 s)

`python -m benchmarks.speed tiny`. The baseline ran `peermoe benchmark round --clinics 1000 --model builtin
--paused-fraction 0.05 --rounds 5`.

| Commit | Seed | p99 of each round, s | Median | Worst / median | Worst inclusion (rural) | Start-up, s |
|---|---|---|---|---|---|---|
| baseline | 1 | 7.6 7.7 13.0 9.5 8.9 | 8.88 | 1.46 | **97.78%** (99.15%) | 18.4 |
| baseline | 2 | 8.6 14.7 10.9 12.5 8.2 | 10.89 | 1.35 | **97.65% (97.00%)** | 14.7 |
| baseline | 3 | 4.0 10.8 11.4 8.4 8.3 | 8.42 | 1.35 | 100% (100%) | 16.3 |
| 6c604dc | 1 | 2.9 4.7 3.9 5.0 4.8 3.2 3.9 3.4 4.2 4.4 | 4.06 | 1.23 | 99.98% (99.94%) | 11.8 |
| 6c604dc | 2 | 3.6 6.1 7.2 6.5 7.5 4.4 6.5 6.3 6.4 6.0 | 6.34 | 1.18 | 99.92% (99.87%) | 18.9 |
| 6c604dc | 3 | 2.8 3.7 5.5 3.9 4.0 4.5 5.4 3.6 3.7 4.3 | 3.93 | 1.39 | 100% (100%) | 12.5 |

- The host was contended during repeat 2. Over that repeat's runs of 6c604dc, from `tiny` to `control-plane`, the
  vCPUs waited 898 s for the host, against 11 and 32 s in the others. It was not rerun.
- PSS falls from 43 to 26 MB, still a miss (target 20 MB). The server share falls from 0.73% to 0.45%.

At 200 clinics the baseline has 0.92 / 1.38 / 1.11 s over five rounds, and 6c604dc has 0.61 / 1.02 / 0.74 s over ten
(0.64 / 0.97 / 0.71 s over the first five). Each pair is faster, but the ranges overlap. The worst round of 6c604dc
takes 2.09 / 1.79 / 1.55 s, or 3.4 / 1.7 / 2.1 x the median, which misses the limit of 1.5 x. Inclusion is 100%. PSS
falls from 35 to 25 MB and the server share from 2.1% to 1.15%. Start-up takes 2.2 / 4.4 / 2.3 s.

### hot-expert: 2.1 to 2.2 x the bound, a miss (target 2 x)

`python -m benchmarks.speed hot-expert`, with the default `auto` reduction, which stripes the largest cohorts. It ran
alternately with `peermoe benchmark round --clinics 700 --rounds 10 --model-option hot_clinic_fraction=1 --expert-size
1MB --shape-links --link-scale 0.05 --paused-fraction 0.05 --reduction tree`, both on 6c604dc. The bound is 2.98 s.

| Reduction | Seed | p99 of each round, s | Median | Ratio | Worst / median | Worst inclusion (rural) | Fetch, s | Peak slots |
|---|---|---|---|---|---|---|---|---|
| auto | 1 | 6.5 5.3 4.9 7.0 7.5 5.1 6.8 8.8 12.2 5.1 | 6.62 | 2.22 | 1.84 | 99.85% (99.39%) | 1.63 | 53 |
| auto | 2 | 6.7 7.0 6.0 5.2 6.5 6.0 7.5 9.3 9.8 6.5 | 6.62 | 2.22 | 1.48 | **97.86%** (99.38%) | 1.64 | 45 |
| auto | 3 | 6.3 5.2 5.3 5.1 6.9 5.1 6.2 7.7 7.3 7.7 | 6.24 | 2.10 | 1.24 | 99.85% (99.39%) | 1.73 | 59 |
| tree | 1 | 6.6 5.0 4.9 6.7 7.6 5.7 6.4 7.3 6.2 8.7 | 6.49 | 2.18 | 1.34 | 99.85% (99.39%) | 1.52 | 53 |
| tree | 2 | 6.7 6.3 5.6 5.3 6.0 5.7 7.2 8.0 7.1 8.2 | 6.49 | 2.18 | 1.26 | 99.85% (99.38%) | 1.50 | 55 |
| tree | 3 | 6.1 6.1 5.1 6.0 6.3 5.0 5.7 7.1 6.5 7.3 | 6.10 | 2.05 | 1.20 | 99.85% (99.39%) | 1.56 | 56 |

- `auto` gains nothing. The tree's median is 0.13 s lower in each pair, which is inside the range of the repeats. Its
  fetch is 0.11 to 0.17 s shorter, and its worst round is shorter in each pair.
- With `auto`, seed 1 misses the limit for the worst round, and the preset rejected seed 2 for round 9's inclusion.
  That was the repeat on a contended host.
- The medians are no better than those of 09e9333 below (6.20 to 6.37 s with the tree, on another VM).
- The fetch is over 44 x faster than fan-out from two holders (77.5 s, see comparisons.md). The slot limit is 64.
- Start-up takes 6 to 10 s, a clinic has 20 to 21 MB of PSS, and the server share is at most 0.005%.

### predict and control-plane: two misses

`python -m benchmarks.predict --runs 1` and `python -m benchmarks.control_plane --clinics 1200 --rounds 2` ran side
by side on 6c604dc.

| Clinic | p50 of one note, ms | p99, ms (target 10) | Notes/s in batches (target 10,000) |
|---|---|---|---|
| outbound-only | 2.2 / 2.0 / 2.1 | 7.0 / 7.4 / 6.8 | 20,338 / 17,508 / 21,170 |
| inbound | 3.3 / 4.5 / 2.7 | 19.8 / 32.8 / 18.5, a miss | 14,571 / 10,156 / 18,547 |

The coordinator uses 5.65 / 6.61 / 5.55 CPU-seconds for a round of 20.4 s, a miss (target 3) whose range overlaps the
earlier one. It has 32.8 MB of traffic a round and 160 MB of memory, and merged every contribution. After a kill the
ledger was recovered in 1.5 / 3.3 / 1.5 s, and all clinics had reconnected in 3.9 / 7.7 / 4.1 s.

### Each change by itself

`peermoe benchmark round --clinics 200 --rounds 4 --expert-size 1MB --shape-links --link-scale 0.05 --latency-ms 20:80
--paused-fraction 0.05 --seed 0`. Each row includes the changes above it. The first five ran side by side on 6 cores
each, alternately with the last five. CPU is the user and kernel time of all processes. Repeat 1 of the first five was
the VM's first run, with about 175 s of kernel time instead of 103 s, so compare it only among those rows.

| Commit and change | Median p99, s | Round 1 p99, s | CPU, s | Worst inclusion, % | In the rural tier, % |
|---|---|---|---|---|---|
| 4ab3fc8, before | 25.79 / 24.81 / 24.45 | 39.1 / 30.0 / 30.0 | 514 / 430 / 414 | 99.24 / 100 / 100 | 99.18 / 100 / 100 |
| c6b621b, P-256 key exchange | 24.90 / 24.23 / 23.73 | 36.0 / 28.2 / 29.4 | 495 / 412 / 398 | 99.44 / 99.87 / 99.93 | 100 / 99.44 / 99.7 |
| 0c62808, refresh leaves the window open | 24.48 / 25.71 / 23.45 | 35.2 / 28.0 / 26.2 | 500 / 416 / 404 | 99.93 / 100 / 99.93 | 99.69 / 100 / 99.73 |
| fc3e545, chunks of 0.25 s | 24.66 / 23.30 / 23.07 | 38.0 / 26.8 / 27.2 | 462 / 387 / 368 | 98.75 / 100 / 99.93 | 99.13 / 100 / 99.73 |
| 907d1aa, forward partial chunks | 24.48 / 23.15 / 23.05 | 34.8 / 27.5 / 27.3 | 470 / 390 / 375 | 97.29 / 99.73 / 100 | 97.97 / 98.91 / 100 |
| 953405e, sleep until a probe is due | 23.37 / 23.16 / 23.78 | 26.4 / 25.9 / 25.8 | 397 / 373 / 379 | 99.93 / 99.93 / 99.86 | 99.73 / 99.73 / 99.38 |
| 8b3a0bf, stop serving a hedged holder | 23.35 / 23.12 / 23.13 | 26.6 / 26.0 / 26.9 | 393 / 379 / 377 | 100 / 100 / 100 | 100 / 100 / 100 |
| 60c5c22, spread the refresh | 23.25 / 23.22 / 23.37 | 26.9 / 26.2 / 27.0 | 397 / 377 / 378 | 99.93 / 100 / 99.87 | 99.73 / 100 / 99.46 |
| 1236e7c, coordinator priority | 23.14 / 23.15 / 23.10 | 26.9 / 26.1 / 27.6 | 396 / 379 / 374 | 99.93 / 100 / 99.93 | 99.73 / 100 / 99.73 |
| a8cee04, shortest chunk first | 22.98 / 23.26 / 23.20 | 26.3 / 26.0 / 26.1 | 396 / 372 / 376 | 100 / 99.93 / 100 | 100 / 99.73 / 100 |

- P-256 saves 0.6 to 0.9 s and 4% of the CPU in each pair. The VM has OpenSSL 3.0.19, and its configuration files list
  P-384 first.
- The larger chunks save 7 to 9% of the CPU in each pair. Their medians differ by +0.2 / -2.4 / -0.4 s, inside the noise.
- The other seven changes are inside the noise, in the median and in CPU. Spreading the refresh cuts the refresh bytes
  by 19%, but all peer bytes by at most 2.4%. At 200 clinics the coordinator's priority is a niceness of 2, against 9
  at 1,000. The row of 0c62808 also has 3770a33, which polls the status less often.
- Together they take repeats 2 and 3 from 24.81 / 24.45 s to 23.26 / 23.20 s, and from 430 / 414 to 372 / 376 CPU-seconds.
- Three runs had a round under 99% inclusion, so their times do not count: one of fc3e545 and two of 907d1aa.

## Earlier commits

Every figure is measured on a dedicated 32-vCPU VM (AMD EPYC), a fresh one for each experiment, with the state
on its disk. The two sides ran alternately, three times each; `a / b / c` lists the three repeats. The tag
`baseline` (960e067) is the first version in which a whole round worked. The VM's host had other tenants. The
checker was not attached to these runs. `python -m benchmarks.speed NAME` is the preset of each command.

### tiny: 5.4 s, a miss (target 5 s)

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

### hot-expert: 2.1 x the bound, a miss (target 2 x)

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

### 200 clinics on scaled links, failure-at-peak and control-plane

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

### scaled at 1,000 clinics: 1.54 x the bound, a miss (target 1.5 x, or 26.8 s)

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

## The test suite on two cores

With torch and every optional program installed, `taskset -c 28,30 make test` passes 1,335 tests in 14 min 39 s on an otherwise idle AMD EPYC
machine, and in 3 min 21 s on all 32 cores. The aim of ten minutes is missed. Both cores are saturated, so the suite needs less work, not more workers.
