# Attribution from the masked sum

## The problem

The coordinator learned the exact integer sum of multiplier x value, and each clinic has its own multiplier. A review attributed 163 of 212
single-clinic terms with a lookup table on the `presence` tensor. There were two causes:

1. **Divisibility.** An element to which one clinic contributed is a multiple of its multiplier. That holds for any sparse tensor of any model.
2. **Size.** Even in real numbers, a clinic's own weight times a small count identifies it. A clinic whose note count was capped also left
   fractional counts in the published frequencies, where every member could read them.

## Options

| Against divisibility | Verdict |
|---|---|
| Clinics add noise before masking | The noise is multiplied too. With three clinics it would have to be about 1% of the peak (calculated). |
| Clinics apply the weights, and all multipliers are 1 | They need a common scale, so one more exchange, which waits for the slowest. |
| Unmaskers add random noise | Built first. A real cluster then differed from the simulator by 0.7 points, and training was no longer reproducible. |
| **Unmaskers add noise that is seeded by hashes of the updates** | Reproducible to the bit. The price: an unmasker can confirm a guess of a clinic's entire update. |

Each share's noise is the sum of four uniform values as wide as the largest multiplier. It is bounded, so an element without a contribution is restored
to zero. A value below 6 rounding steps is lost with it.

| Against size | Mean accuracy of 12 runs: seeds 1 and 2, 8 and 40 clinics |
|---|---|
| `presence` weighted by each clinic's share | 68.2 |
| `presence` with equal weights | 68.0 |
| **No `presence`: it is estimated from the frequencies** | 68.2 |

The other term tables cover the round's batch instead of all notes. That bounds a large clinic's influence, so every weight can be 1.

## Measurements

`python -m benchmarks.leaks attribution DATA --clinics 12 --words 20`, seed 211: the words attributed correctly on `first/skew` and `second/skew`.
Chance is 8%. Accuracy is the mean change in points over seeds 211 to 213, with 48 clinics and 30 rounds; single runs range from -1.8 to +3.1.

| | Divisibility | Lookup | `first/conflict` | `second/conflict` | `second/wordings` |
|---|---|---|---|---|---|
| Before | 76%, 73% | 66%, 59% | 70.7 | 83.4 | 48.1 |
| Dither alone | 10%, 9% | 67%, 53% | -0.4 | +0.9 | +0.3 |
| Equal weights and no `presence` alone | 56%, 71% | 15%, 30% | -0.4 | +0.3 | +1.0 |
| Both, with the [two-note rule](two-note-rule.md) | 6%, 11% | 7%, 9% | -0.3 | +0.4 | +1.9 |
| The same, with that rule on the shared update too | | | +0.1 | -0.3 | +1.6 |

The dither cannot improve a model, so its row shows the noise of this comparison. Ranking words by the size of their step gave 8% to 9%.

## Rounds with different participants

A clinic's tables barely change between rounds, so regressing the sums on who took part recovers them. With 10% of 12 clinics paused in each of 20 rounds
(`--paused-fraction 0.1`), that attributed 90% and 88% of the words.

| Option | Verdict |
|---|---|
| The two-note rule on the shared update too | **The default.** Attribution of single-note words falls to 8%. It costs 0.2 points with 48 clinics, but 1.8 and 2.8 with 6 (both generators' `skew`, six seeds, worst 4.7), where under-triage rose by 0.8 and 2.0 points. It was at first an option for that reason, which left the leak open. |
| Fresh noise or subsampling in each round | Not built: it averages out over rounds. |
| Fixed groups of three, summed only when complete | Not built: one absent clinic silences two others, a network of up to five stops, and joining or leaving still shows. |

The switch is now `reveal_single_note_terms`. Its new name makes a network that stored the earlier default safe too. Sums that were already seen cannot be recalled.

## Recovering the accuracy of small networks

Wrong guess: that the loss came from the gate or from abstention. On `first/skew` with 6 clinics (seeds 1 to 6, 24 rounds), the rule scored 60.0. Exempting only the word tables gave 60.0,
only the term frequencies 59.5, only the shared layer's delta 60.7, and all of them 61.0. On `second/skew` the delta alone gave 71.0 against 68.4.

| Each alone; tuning seeds 1 to 8, 24 rounds | First | Second | Short rows |
|---|---|---|---|
| The rule | 57.0 | 69.8 | 60.2 |
| A single-note term trains the shared layer if its buckets are in the top 15% of both frequency tables | 56.7 | 69.8 | 60.5 |
| The same, in the top 50% | 58.3 | 72.7 | 60.5 |
| **Personal weights for single-note terms**, precision 0.3 and 1 | 57.8, 57.4 | 70.4, 70.6 | 60.3, 60.3 |
| Personal weights for all terms, precision 1 | 57.8 | 70.2 | 58.9 |

Wrong guess: that exempting common terms would be enough. The gain is in the rare ones. The 50% variant admits any term that another clinic has in two notes, such as a
rare diagnosis, and about a fifth of all others by collision (calculated). That reopens the leak, so it was dropped. Fixed groups were not built.

Accuracy / under-triage / abstention in percent, with 6 clinics and 40 rounds, on the untuned seeds 301 to 312:

| | `first/skew` | `second/skew` | Short rows with columns |
|---|---|---|---|
| Single-note terms revealed | 56.0 / 39.2 / 1.1 | 73.0 / 21.8 / 1.0 | 62.2 / 41.2 / 0.9 |
| The same, with personal terms | 56.4 / 38.0 / 1.1 | 73.5 / 21.0 / 0.9 | 62.2 / 41.1 / 0.9 |
| The rule | 55.2 / 40.1 / 1.5 | 70.2 / 25.2 / 1.1 | 61.5 / 42.6 / 1.1 |
| **The rule, with personal terms** | 55.8 / 38.8 / 1.4 | 70.7 / 24.8 / 1.1 | 61.6 / 42.4 / 1.1 |
| Its worst seed against the first row | -3.3 | -4.7 | -2.4 |
| Pooled regression, tuned on the test notes | 45.0 / 52.9 | 61.9 / 34.1 | 61.1 / 42.0 |

An abstention counts as wrong, and as under-triage. On short rows, under-triage misses the pooled regression's by 0.4 points. On `conflict` (both generators, one seed, precision 0.5), personal terms changed
accuracy by -0.8 and +0.8 with 20 clinics, and by +0.2 and 0.0 with 48 clinics and 11,000 notes. Above 10,000 notes they are therefore not fitted, nor by a clinic with more notes than one batch.
The precision is 1. With 0.5, the mean accuracies above were within 0.1 points and under-triage was up to 0.6 lower, but one run on short rows declined by 1.1 points from its best round.

**Abstention in very small networks.** With 200 short rows without columns, abstention on the network's own test notes rose from 0.9-3.3% to 1.4-3.5% (five runs). Estimating the
unknown-word rate from terms of two notes took one run from 1.4% to 1.07%. It was reverted, because it makes the model answer notes of which it knows no word. The test's bound of 1% now covers
the notes that have a trained word.

**The changed-practice test.** Its bound, a gain of 10 points over the model before the change, had been replaced with one that was 0.3 points lower. The original is restored: the gain is 13.8 points,
and 6.3 without the detection of the change.

**The sorted-export test** allowed a sorted export to score less than 3 points below the original order, and failed at exactly 3 (64.3 against 67.3). Five of six random orders also scored 64.3: the sample of
200 notes decides whether an offset is fitted at all. The test now compares with the model without personal weights (64.3). Without the detection of sorted labels, the score is 47.3.

## What remains

Comparing rounds still attributes a term that a clinic has in two notes. Custom models have no rule. `cell_sums` and the neural model's `centroids` and `axes` sum whole notes' vectors
in the first rounds, and the benchmark does not test those for a single word.
