# The merge rule, bad updates and encodings

**Problem.** Experts get no outer momentum, because it would apply a contribution twice. A plain mean then learns slowly, and one
clinic's wrong labels, wrong scale or wrong example count can steer it.

**Scale.** The preliminary study chose min(2, square root of the effective contributor count). Here each local update is a line
search, which already removes the whole error in the commonest directions, so 2 is the limit of stability, not a tuning choice: at 4,
`skew` fell from 66% in round 12 to 30% (measured, 200 clinics). Do not raise it for the built-in model.

**Random labels.** Wrong guess: clipping and matching would deal with them. Their deltas have ordinary norms, and matching isolates only
routed experts. On 100 clinics, 5% with random labels cost the others 2.9 points (73.4 against 76.3). They also made the model look
overconfident, which raised its priors fiftyfold. Now the calibration ignores outliers, and a trainer tests whether more than half of its
labels are better explained as uniform draws; if so it reports 3% of its count. That found all 16 such clinics in four runs and flagged
2 of about 780 others, both under conflict. The cost fell to 0.1 and 0.7 points on two seeds.

**Counts** are self-reported, so one counts for at most 10 times the cohort's median.

**Ablations before [the last tuning](quality-tuning.md)** (200 clinics, 40 rounds, one seed, points of accuracy; differences under 0.7 are noise):

| Change | Scenario | Accuracy | Exported model | Peer bytes x |
| --- | --- | --- | --- | --- |
| Plain mean in merges | conflict | -0.5 | -0.6 | 1.00 |
| Merge scale up to 3 | conflict | -0.9 | -3.0 | 1.00 |
| float32 encoding | conflict | -0.0 | -0.6 | 2.75 |
| 8-bit encoding | conflict | -0.1 | -0.6 | 1.32 |
| 2-bit encoding | conflict | -0.4 | -0.3 | 0.73 |
| 5% send 100-fold updates | skew | -0.3 | -0.4 | 1.00 |
| Random labels at full weight | garbage | -1.0 | -0.5 | 1.01 |

Four bits lose nothing against float32. Two bits are within the noise too, and are the option for the slowest links. The ten clinics that
sent 100-fold updates were the ten most often clipped.

## Bounds from history

**Problem.** A merge's own median bounds nothing when the merge has one contribution: one API delta of 1e12 took accuracy from 59%
to 18% for good. In a pair the lower norm was the median, so a delta of norm 1e-9 cut its partner's coefficient to 3e-8.

**Wrong guess:** clipping to 3 times a remembered median would be enough. On 12 clinics after 20 rounds (70.0%), one random
delta on each expert cost nothing at the median norm, 1.6 points at 3 times, and 11 at 30 times. Deltas that shrink the weights
cost 0, 1.1 and 50. And clipped deltas add up over merges. So an API outlier is cut to the median norm itself, and the k-th to 1/k² of
it, which sums to 1.64. The count is per lineage, so more clinics do not help, and decays by a tenth with each ordinary merge.
Trainers keep the plain clip: a clinic's first update of an expert is often five times the median.

API deltas do not move a history that trainers have made, or an escalating series would raise its own limit. Without trainers they
must, since a client may change its scale; the bound then follows by a factor of 3 a merge.

**Refusal** is absolute (a root mean square of 256), not relative to the history. A relative limit would change with time, so one clinic
could refuse what another goes on to save, and a converged network could lock out all updates after its data changes.

The history is a field of `version_committed`. Deriving it during replay was simpler, but an existing ledger's snapshots would then
differ from its replayed state. The price is that a network upgraded from 0.1.0 has no history until its trainers' next merge.
An API contribution first waited a whole round for the first history, which is an hour by default; it now waits within the round.

**Result** (a real cluster of 12 clinics, 15 rounds, one run). Before: 62.8%. A delta of 1e12 on every expert was refused. After 20
further random deltas on each of the 64 experts, each a merge's only contribution, at scales from 0.03 to 100 a weight: 63.6%.

## The typical norm in 0.4.0

| Factor | Rule |
|---|---|
| Share | The clinic's example count, capped at 10 times the median clinic's, over the total. Its contributions on several bases divide that share. |
| Scale | The square root of the effective clinic count, at most 2; no coefficient exceeds 1 |
| Clipping | A delta's norm is cut to 3 times the lineage's typical norm; the round's report names it under `clipped_contributions`. After three merges in a row, status shows `repeatedly_clipped` for the clinic, unless the root of its example count over the median's (at most 10) explains the excess. |
| Staleness | Divided by the square root of 1 + the merges since its base |
| Influence | In a network with trainers, one clinic's coefficients x norms total at most 0.1 typical norms if all trainers contribute, and up to 0.4 if few do; or an equal author's share if that is more. Its API contributions have at most 1 / the number of trainers, or 0.02 if that is more. |

The typical norm is the median clinic's, kept between half and 3 times its value in the previous merge, which the ledger
records. With fewer than three clinics it grows by at most half, and to at most 3 times the median over all lineages. Norms
below 0.0001 do not count. A rollback restores its target's typical norm. For a version of 0.1.0 that comes from the ledger's history. If the first
release merged it, or the coordinator is still copying that history, the norm is measured afresh, as in a new network.

| A contribution through the API | Is |
|---|---|
| With a root mean square above 256 | Refused with 422 `invalid_delta`, as a trainer's would be |
| In a network with trainers | Without effect on the typical norm. Above twice that norm it is an outlier, and the lineage's k-th recent outlier is cut to the typical norm / k². Until the trainers' first merge, the typical norm is taken as 1. A clinic is a trainer from its first training notes until it sets `train = false` or is revoked, except while its notes select no expert. |
| In a network without trainers | Clipped like a trainer's, so a new scale is reached within a few merges. Above a root mean square of 3 it is an outlier. The network's first merge has no other bound. |
