# Abstention

**Problem.** Empty text, `asdf qwer zxcv` and an untrained network all got an acuity, with probabilities up to 81%. The test had to refuse
90% of BANKING77's queries and at most 1% of a network's own notes, also with 150 notes or two-word complaints, and in networks and
exports that already exist.

**Options.** A threshold on the top probability cannot work: a linear model gives unknown text the prior, or whatever its collisions add
up to. A new table of known words would not exist in old exports. Their two tables of term frequencies do, and with a word and its
stem they give four independent buckets: a count-min sketch. A word is known if its estimate exceeds what 3.5% of random words get.
The counts of known and unknown words enter a likelihood ratio, with the network's share of unknown words estimated by Good-Turing.
English function words count against a text if they are unknown, but never for it.

Measured from the frequencies alone, without the vocabulary filter, as percent of own test notes / percent of BANKING77's test queries refused:

| Network | Collisions 1%, share at least 0.02 | 10%, at least 0.2 | 3.5%, share + 0.14 | **3.5%, at least 0.17** |
|---|---|---|---|---|
| First generator, 3 clinics | 0.0 / 99.9 | 0.0 / 98.2 | 0.0 / 99.4 | 0.0 / 99.4 |
| First generator, 128 clinics | 0.0 / 100 | 0.0 / 90.9 | 0.0 / 98.5 | 0.0 / 98.5 |
| Second generator, 128 clinics | 0.1 / 99.7 | 0.0 / 86.9 | 0.0 / 96.6 | 0.0 / 96.6 |
| 1,000 short rows | 1.7 / 99.9 | 0.0 / 98.2 | 0.3 / 99.6 | 0.0 / 99.2 |
| MIMIC-IV-ED demo, 166 real complaints, worst of four folds | 0.0 / 99.3 | 0.0 / 98.6 | 0.0 / 87.3 | 0.0 / 98.6 |
| BANKING77 itself, own queries only | 1.2 | 0.1 | 0.2 | 0.3 |
| A tenth of BANKING77, own queries only | 2.0 | 0.4 | 0.8 | 0.9 |

The first column also allowed 1.5% false alarms instead of 1%.

**Wrong guess:** that Good-Turing alone gives the share of unknown words. It is right on average, but new words come in phrases: a
three-clinic network refused 8.1% of other clinics' notes. With the floor it refuses 0.2%.

**Limits.** Collisions make one word in about 30 look known, so with `--vocabulary none` three nonsense words pass about one time in ten,
and a network of short complaints usually answers them. With the default vocabulary they arrive as empty text. Prose sent to a network
of terse notes can be refused although it is about triage.
