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
