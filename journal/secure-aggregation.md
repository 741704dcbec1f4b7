# Secure aggregation of shared updates

## The problem

The coordinator received each sampled clinic's shared update as exact float32 values. In a preliminary study it found 86% of
the invented surnames in a clinic's notes from one update, at 1% false positives. The closed vocabulary removes names, but the
same test still finds a rare diagnosis.

## Options

| Design | Why not |
|---|---|
| Pairwise masks with secret-shared recovery (Bonawitz et al.) | Four exchanges with every sampled clinic, each of which may be paused. The weights must be fixed before masking, so clipping to the sample's median is impossible. |
| One seed sealed to two unmaskers, either of which answers (the preliminary study) | Either one, with the coordinator, reads every update; a hospital that runs both the coordinator and a clinic is the ordinary case. The two can also be asked for different sets, whose difference is one update. |
| Clinics scale their updates before masking | It needs the sample's median norm, so one more exchange, which waits for the slowest clinic. |
| A persistent unmasking key and a record on disk of the answered round | A restored old disk would answer twice. |

## The design

Three seeds, each unmasker holding two (replicated secret sharing). Any two unmaskers suffice, so one pause costs only the failure
detector's timeout, and one unmasker alone knows nothing. Two complete answers always share an unmasker, which answers once a
round. The key is generated at each start and never stored, so no disk state is involved.

Masks are linear, so the coordinator may weight the masked vectors afterwards, if the unmaskers apply the same integer weights.
Values have 16 bits and the weights of one tensor sum to at most 2^16, which fills the 32 bits that a float32 took. The scale is a
power of two per tensor, so counts up to 32,767 stay exact. The aggregator's interface became `weigh_updates` and `apply_sums`.

Masks also hide a lie about a norm. The triangle inequality bounds the norm of the sum by the declared norms, so a liar gains no
more influence than clipping gave it before. It can instead make the step fail; proofs of a norm bound (as in Prio) would prevent
that, at the cost of a field arithmetic that NumPy does not have.

## Measurements

`python -m benchmarks.secure_aggregation`, on one core of a busy 32-vCPU AMD EPYC VM. For 128 updates of 265 KB, the CPU time is 1.6 ms
at each clinic, 38 ms at the unmasker that adds two shares, and 11 ms for the coordinator's weighted sum.

The masks cancel exactly, and a test on a real cluster recomputes each version's digest from the clear updates. Only the rounding to 16
bits can therefore change accuracy. In the learning simulator, with 48 clinics and 20 rounds:

| Scenario | Fixed-point sums, seeds 0 to 2 | Exact sums |
|---|---|---|
| `skew` | 78.6, 76.5, 79.6 | 78.5, 76.3, 79.7 |
| `conflict` | 69.3, 66.4, 72.5 | 69.3, 66.5, 70.8 |

Five runs agree within 0.25 points. The sixth differs by 1.7 in favour of the rounded sums; a cohort split that fell differently is the
likely cause, which was not examined.

On a real cluster of 24 clinics (`skew`, seed 5, 14 rounds, unshaped), the commits before and after masking ran alternately on a machine with a load
average of 60 to 120, so the times show only that the difference is below the noise:

| | Median p99 round time, three runs | Server bytes a round | Accuracy |
|---|---|---|---|
| Clear | 0.79, 0.87, 0.81 s | 4.32 MB | 69.6, 69.5, 69.4 |
| Masked | 1.03, 0.67, 0.85 s | 4.59 MB | 69.7, 69.7, 69.9 |

## Wrong guesses

- An exact weighted sum was assumed to hide its terms. It [named their clinics](sum-attribution.md).
- The two mask sums looked negligible beside 128 updates. In a network of three clinics they are two fifths of the shared bytes,
  and with hourly rounds the first update no longer fitted the allowance. The probes' share and the first update had to shrink.
- The sample was limited by the largest permitted update, twice the shared parts. The aggregator now declares its shapes, so the
  real size is known, and a small network samples more clinics than before.
- The sample size was chosen right after the previous merge, an hour before the round. A rollback in between lost that round's step.

## A round's shared step in 0.4.0

The shared parts follow the same version rules, with the coordinator as the reducer over a sample of clinics. Their updates
are [masked](../docs/privacy.md#secure-aggregation), and two of three unmaskers cancel the masks of the sum, beside the experts' merges or, with a large sample, after them.
Two peers hold the result before it commits. Shared updates can be recomputed, and are never called saved. The shared parts stay
unchanged in a round with fewer than three updates, with two failed unmaskers, or in which the coordinator restarted. If the round's grant has no room for a substitute, two unmaskers
add their own updates to their answers instead of uploading them, and the step needs both.
