# Structured columns

**Problem.** Vital signs were appended to the text as `heartrate 112`, by each clinic's own configuration. Nothing checked that clinics or
requests agreed, and the three logarithmic bins of a number in text share nothing between 125 and 150.

**Where the columns live.** A second argument to `Trainer.set_notes` and `route_texts` would break custom trainers, so a note at first stayed one string
with U+001F between the columns. Columns have no declared type: a cell is a number or else text, and text passes the vocabulary. Declared
category lists would be safer against names that are dictionary words, but the free text has that weakness anyway.

**Encoding.** Measured on `benchmarks/short_rows.py`: 1,000 rows in 6 clinics, tuning seeds, accuracy in percent at round 40. Pairs of
rows were measured together, at different stages of the tuning.

| Encoding | Accuracy | Calibration error, worst seed |
|---|---|---|
| Release 0.1, text only | 51.3 | 0.13 |
| Release 0.1, values in the text | 56.1 | 0.34 |
| Values in the text | 58.1 | 0.13 |
| **One term per quantile passed, from the median outwards** | 59.0 | 0.19 |
| **The same, with better priors** | 59.8 | 0.06 |
| Instead one term per side, repeated per quantile passed | 57.3 | 0.08 |
| Both kinds | 58.8 | 0.07 |

Wrong guess: that a linear term per side would be more efficient. Its prior is up to 25 times wider than a word's, and the one weight decay
for all terms then has to be too strong for the words.

The quantiles are weighted means of the clinics' own, because the coordinator sees only sums. They are sent on an asinh scale, since a masked
tensor has 16 bits for all columns. A histogram fine enough to separate 98.6 from 100.4 would have taken 9 KB a column.

A pooled regression that reads the values as words scores 53; with standardised values and hinges, 60.0. The benchmark uses the latter.

## Typed records

**Problem.** The string above passed the text filter, which took `62.0000` for an identifier, and one regular expression then dropped
`62/30` and ignored units. A systolic pressure of `62.0000` got acuity 3, and `62` got 1.

A row is now a `Record` of parsed `Cell`s from the reader or the API onwards. Only a cell's words pass the filter, and only a custom model
gets a string. Cells are cached by spelling and terms are computed once per distinct cell. One run each, on a loaded machine, with 7 columns:

| | String | Record |
|---|---|---|
| Parse, filter and route one record | 509 µs | 523 µs |
| The same for 512 records | 55 ms | 14 ms |
| The same for 512 texts with three vital signs each | 52 ms | 34 ms |
| Load a training note | 76 µs | 49 µs |
| Bytes per training note, retained and at the peak | 555, 1,335 | 534, 974 |

Rejected: a subclass of `str` that carries the cells. It needed no change of signatures, but JSON would have dropped the cells silently.
Single letters as column names were removed again, because `ptt`, `inr` and `t4` became vital signs. In prose, `HR 170 in triage` was at first
read as inches, `R 2 fingers` as a respiratory rate, and `chest pain 7/10` lost the word `pain`.

On the MIMIC-IV-ED demo (222 visits, 3 clinics, 7 numeric columns, 20 rounds), CSV, four-decimal CSV, a workbook and JSON numbers give
identical answers for every row, and so do two clusters that train on different formats. Of 41 held-out visits 22 to 24 were right, against 22 for
the commonest label: the demo is too small to say anything about accuracy.

## Statistics by vote

**Problem.** One tensor held all columns' quantiles. One Fahrenheit clinic moved the mean for good; with three recording clinics of seven
the median norm was 0, which clipped them all away; and a column of one clinic was unmasked because other columns made the tensor non-zero.

Each column now has its own tensors, so the masking rule of three non-zero terms applies to it. A clear norm would have given away a named
clinic's median, so tensors are padded to a constant one. A median cannot be computed from sums, but a median of one-hot votes can: clinics
vote on the magnitude every fourth update, and only those on the winning scale send quantiles. Rejected: sending quantiles in the slot of
their magnitude, which saves a round and discloses a lone outlier's; and refitting on a schedule, where two sums that differ by an absent
clinic disclose that clinic's. A refit needs a majority whose median lies outside the network's 10% to 90%.

Vital signs skip the first vote, because their unit is always known. That raises accuracy after round 2 from 54.5 to 58.1, and leaves it at 61.9
after round 40 (24 seeds of 1,000 short rows, with 0.2% abstentions).

The shared tensors keep their shapes, so `column_counts` now holds a state. An export of the previous release gave the same probabilities
for 1,000 rows of vital signs. Quantiles that it already published stay in its weights.

## Clinical thresholds

**Problem.** Saturations of 84 to 93 lay between the same two quantiles. Accuracy and under-triage on `benchmarks/short_rows.py`, 24 seeds of
1,000 rows and 8 seeds of 8,000:

| Terms | 1,000 rows | Under-triage | 8,000 rows |
|---|---|---|---|
| The previous release | 62.2 | 41.5 | |
| Quantiles only, with this release's other changes | 62.2 | 42.2 | 66.3 |
| Plus up to 10 thresholds per vital sign | 61.5 | 43.5 | 66.7 |
| The same, replacing the quantiles in the abnormal range | 61.6 | 43.5 | |
| Up to 5, only beyond the 5% and 95% quantiles | 61.7 | 43.0 | |
| Up to 5, replacing quantiles | 61.9 | 43.2 | 65.8 |
| The same, without the three central quantiles | 62.1 | 43.1 | |
| Up to 5 without the mildest, replacing quantiles | 62.1 | 42.4 | 66.5 |
| **The same, with saturation 94 and one term for any critical vital sign** | 62.1 | 42.4 | 66.5 |

Wrong guess: that more thresholds are free. They help at 8,000 rows and cost 0.7 points at 1,000. The central quantiles stay, because another
label set may depend on them.

Wrong guess: that resolution was the whole fault. In rows where a low saturation always comes with fast breathing, the two columns split the
weight, and a saturation of 88 alone was still not urgent in the worst of 5 seeds (probability margin -0.48 with five thresholds, -0.33 with
seven). One term that all critical vital signs share made it +0.22.

**Not solved.** A threshold that no training note passes has no weight. A network of adults reads `20 days` correctly, and still does not
know that a newborn is urgent.

## Networks of free text

`init` without `--text-column` left `columns` unset, as in a network of the first release, so `join` accepted any further columns and appended
them to the text. A new genesis record now has the one column `text`, and the existing check refuses the rest. An earlier network has no record
of which layout is right, and refusing its clinics' columns would stop configurations that work, so it stays unchecked.
