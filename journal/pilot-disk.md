# A pilot's disk

**Problem.** Each checkpoint keeps its deferred remainder's tail, so that a rollback loses no contribution. The target is 5 GB on a holder.
`benchmarks.pilot_disk` has 6 clinics, 5 of them inbound. Each row is one run on a shared machine.

| Run | Fullest holder | Mean holder |
|---|---|---|
| 20 MB, 3 rounds a day, day 31 | 4.02 GB | 3.54 |
| The same, with a released tail on the two roots that store the least; placement changed too | 3.74 | 3.28 |
| 2 MB, hourly rounds, stopped on day 27 | 1.63, of which 1.36 are tails in files | 1.40 |
| That run with its tails scaled to 20 MB, and to day 31 | About 14: **a miss** | |

Wrong guess: that the hospital would hold every tail. Placement had already spread the roots, so the fullest holder has 1.14 times the mean with and
without balancing. Three rounds a day understate the size, because a tail grows with its merges: each one adds rounding noise to it.

| Bits a weight of 80 recent tails at 2 MB | Day 7 | Day 27 | Verdict |
|---|---|---|---|
| As stored | 7.7 | 10.3 | |
| With Zstandard | 7.0 | 9.7 | Too little |
| Encoded once more, at 4 times the step | 6.1 | 8.4 | Too little |
| At 16 times the step | 4.4 | 6.7 | Not built: it needs a new plan and record, and loses 0.9% of a sum's norm (calculated) |

A coarser step in every merge would enlarge the accumulated noise by as much. Two copies for retained versions would save 9% (calculated), but every
pause would then cause repairs.

## A smaller encoding

The same pilot in the simulator, with hourly rounds and no split, gave real tails: three days at 20 MB and 24 at 2 MB. Each figure is the mean of 16 experts.

Wrong guess: that a tail is white noise. On day 10 its singular values fall from about 10,000 quantisation steps to about 3, and the 64th is still typically 400. So the projection of
rank 64 left most of the correlation between rows. The roofline for one tail is the entropy of a Gaussian with that spectrum.

| Bits a weight at 20 MB | Day 1 | Day 3 | Encoding and decoding, CPU ms |
|---|---|---|---|
| Projection of rank 64, and each block's widest code | 4.9 | 9.1 | 120 and 60 |
| Each 16 rows predicted from all earlier ones | 4.3 | | 240 and 170 |
| That, with Rice codes | 3.5 | | 270 and 180 |
| **Chosen:** at most 256 predictors, and growing blocks | 3.5 | 5.7 | 200 and 160 |
| The roofline | 2.7 | 5.1 | |
| Not built: the difference from the previous day's tail | | 4.4 | |
| Not built: 16 times the step | | 2.9 | |

The step is unchanged, and the rounded values are now stored losslessly. The price is 0.18 CPU-s more for each remainder, after the round is served, and 1.5 bits where a nearly
empty tail had 0.7. Smaller tiles and column-major codes were no faster. Zstandard was ruled out because two roots must agree on the bytes, and its output depends on its release.

At 2 MB on days 15 and 20, with the predictors of 20 MB, a tail has 0.65 and 0.68 of its former size (the fixed costs scaled). So the 14 GB become about **10: still a miss**.
`pilot_disk` itself was not run again.

**No encoding of single tails reaches 5 GB** within their error bound: that needs about a quarter of the former size. The pilot's contributions have only 3,700 directions a day, or 25 MB at
20 MB (calculated), against 0.3 GB of tails a checkpoint. A remainder is the sum of its lineage's contributions minus its package, so a checkpoint could name one bundle of contributions
for each earlier day instead: 0.3 GB on a holder for 31 days, and exact. That needs blobs that depend on others in the ledger, repair and rollbacks, and bundles that members
cannot read. It is the next attempt.

Exact sums have since removed the tails. The same pilot, with 12 rounds a day, ends at 0.04 GB on the fullest holder.
