# Large sites

**Problem.** Any change of an export reread every file, then filtered, featurised and encoded every note, on the trainer's thread and often inside a round.
In a preliminary study one new note cost 8 CPU-s at 200,000 notes, 2,000,000 took 7.7 GB, and a neural clinic with 200,000 was not ready after 600 s.
All figures below are single runs on a shared 32-core machine with a load of 25 to 60, on synthetic notes.

**Roofline.** Per note: parsing 4 to 8 us, filtering 10 us, features 22 us, encoding 4,400 us. Encoding 2,000,000 notes takes 2.4 hours, and 1% of them
88 s, while a round reads 512 (neural) or 1,500. No incremental scheme that encodes everything keeps up. So the trainer holds a bounded sample.

| Change | Its own effect |
|---|---|
| Resumable parser, after a BLAKE3 check of the parsed prefix | A row appended to 2,000,000 dated notes with three columns in two files: 42 -> 0.7-0.9 CPU-s. The rest is hashing and vectorised ordering, still linear. |
| Notes in compressed blocks; duplicates found on 64-bit hashes | That directory peaks at 465 MB. |
| zstandard for zlib, and three shortcuts per row | 12 -> 8.3 us a note. `zstandard.compress` keeps its worst-case buffer, which cancelled the saving of memory until a test showed it. |
| A sample drawn by jump consistent hashing | 1% more notes change 1% of the uniform part. The two-note mask is computed on the sample, which is bounded and only stricter. |
| A first sample of one part | A neural clinic with 61,544 notes joins after 9 s. |
| Caches of filtered text, features and embeddings | 1% new notes at 1,862: 99 ms, against 6,612 ms for all. |

The new reader and the old one gave identical notes, errors and notices on 3,000 random directories with copies, overlaps, stray quotes and ambiguous dates.

## Accuracy

Simulator, `conflict`, 30 rounds, seeds 1 to 3, mean over clinics. The sample rotated in every round.

| Variant | Built-in, 4 sites of 100,000 | Built-in, one of 20 has 100,000 | Neural 1 MB, one of 20 has 20,000 |
|---|---|---|---|
| All notes, as before | 76.2, 80.9, 79.2 | 64.8, 66.7, 64.6 | 65.2, 67.6, 62.6 |
| One of 8 parts replaced per round | 75.7, 80.3, 77.9 | 64.1, 66.4, 65.5 | 64.0, 66.4, 64.0 |
| All 8 replaced | 75.4, 80.8, 77.8 | 64.2, 67.0, 65.6 | |
| One replaced; two more batches personalise | | | 63.3, 66.6, 63.1 |
| **Four replaced; two more batches personalise** | 76.5, 81.0, 78.6 | 65.7, 67.7, 64.7 | 64.6, 67.5, 64.0 |
| The same with signatures on 1,500 notes and 512 latest notes (shipped) | as above | as above | 65.3, 67.3, 64.7 |

I guessed that too few fresh notes caused the first loss. For the built-in model it was personalisation, which had silently used 3% of the whole history
as its held-out notes. Rotation is limited to a tenth of a core, so a neural site with rounds seconds apart rotates less than these runs did. That case's
accuracy is not measured.

**Long notes lose accuracy.** A batch of 1,500 notes of 2,000 words has 9 million terms, and its design alone would take about 1 GB. Batches are therefore cut
by terms. Four built-in sites of 2,000 notes, each padded with 1,000 random words from a list of 20, one seed:

| Terms in a batch | Full step | Step x square root of the batch's share | Step x that share |
|---|---|---|---|
| All 4.5 million | 69.3 | | |
| 750,000 | 50.8, and falling | 59.0 | 51.2 |
| **1,500,000**, and a sample twice as large | 62.9 | **61.7** | 59.4 |

The square root stays, because 2,000-word notes have the batch length of the second row. Counting each term once per note would bound the cost instead,
but changes the predictions of existing models.

## A round's training

With 20 MB experts a forward pass is 10 MFLOP per note and expert, or 0.125 ms at the measured 80 GFLOP/s, plus 4 ms to generate an expert's rows. None of it
depends on the round's opening. What remains for 192 notes and about 7 x 40 is two Gram products, 2.5 GFLOP or 31 ms, and a dozen passes over 24 MB.

| Change | Selection, training and encoding at a clinic of the 98th percentile, CPU ms under a profiler |
|---|---|
| Logits precomputed between rounds, and keyed by embedding so that they survive new notes | 334 |
| Hidden activations precomputed | 126 less |
| `searchsorted` for `isin` in the cache | 23 less; 188 in all, of which encoding takes 69 |

On one-core VMs, 200 clinics had trained 0.3 s after the opening at the median and 0.8 s at p99, network included. In 2 of 9 rounds the 200,000-note hospital
was last, at 1.4 s. It encoded constantly, and warmed its pending notes before its adopted ones. Both have changed since; their effect there is not measured.

## Long notes, again

The loss was not only the batch. The solver's preconditioner took a column's count for its squared norm, which is 50 times too small for a word that every note has 50 times.
Its three iterations then fitted little else. Notes of over about 110 words now get the true norms; shorter ones keep their bits.

Four sites of 2,000 padded synthetic notes. Accuracy after 20 and 30 rounds, in single runs; the last column's padding is drawn from 40 sentences.

| | 1,000 words | The same, seed 2 | 2,000 words | 2,000, sentences |
|---|---|---|---|---|
| No limit on the terms | 69.2, 69.6 | | 66.0, 69.4 | 67.8, 70.1 |
| Before | 61.7, 66.2 | 62.1, 64.8 | 44.4, 49.4 | 54.5, 54.4 |
| No limit on the sample | 61.7, 66.2 | | | |
| 8 iterations | 69.7, 68.4 | | | |
| **Squared norms** | 68.7, 69.5 | 64.8, 66.5 | 54.9, 56.3 | 55.2, 56.5 |
| Those, and a full step | 69.9, 69.8 | 64.5, 65.8 | 53.4, 50.3 | 49.1, 45.2 |
| Those, and 8 iterations | | | 57.7, 57.3 | 54.2, 52.4 |
| Those, and twice the terms | | | 59.5, 61.3 | 60.0, 59.9 |

At 2,000 words 13 points are still lost, to a batch of 250 notes. Twice the terms stayed at 656 MB in `large_site`, but doubled the training time. A large network
waits about 1.1 s for a straggler, so that clinic would probably miss its rounds. Storing each distinct term of a note once, with its count, is the next thing to try.

## Samples in 0.4.0

The built-in and neural models hold a clinic's latest notes, as many as `max_training_note_count`, and a uniform sample of 6,000 from all.
A clinic with no more than that uses every note. Half of the sample is replaced after each round, or less often if that would take over a tenth of a core.
Example counts stand for all notes. A custom model receives all notes.

A sample has fewer notes if they average over 2,000 characters, and a batch if they average over about 330 words.
Such notes then train more slowly: after 30 rounds on synthetic notes, that costs no accuracy with 1,000 words, and 13 points with 2,000. A larger `max_training_note_count`
raises the batch's limit, and above 1,500 the sample's. The accuracy of a round is measured on at most 500 test notes; `evaluate` uses all.

Reading takes about 13 microseconds a note, and more with dates and columns. [performance.md](../docs/performance.md) has the start-up time
and memory of large sites, from `python -m benchmarks.large_site`. That runs four clinics with 1% new notes before each round.
None of those sites missed a round.
