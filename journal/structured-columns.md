# Structured columns

**Problem.** Vital signs were appended to the text as `heartrate 112`, by each clinic's own configuration. Nothing checked that clinics or
requests agreed, and the three logarithmic bins of a number in text share nothing between 125 and 150.

**Where the columns live.** A second argument to `Trainer.set_notes` and `route_texts` would break custom trainers, so a note stays one string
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
