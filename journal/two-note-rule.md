# The two-note rule

## The problem

A holder reads one clinic's expert update unmasked. In a preliminary study it found a word of a single note with an AUC of 0.97, and
only one defence was cheap: a term trains an expert only if it occurs in two of the clinic's notes. Larger minimum contributions did not lower
the AUC, and noise that did cost 8 points.

## The design

- **Linear layers** count full hashes within the round's batch of at most 1,500 notes. That is stricter than counting over the clinic's
  history, and needs no state: 12 ms for a full batch of 108,000 terms, on a busy machine. It is no option, so existing networks get it.
- **Dense networks** skip a note that has a word which no other note of the clinic has. That is computed when the notes are read, not in a
  round. To maintain it incrementally, keep the row of each word that has been seen in one note.

## Wrong guess: the linear layer is the only path

The study had not tested the embeddings. With the rule in the linear layers only, a word's direction in the embedding space still showed in the
hidden layer's delta: AUC 0.65 to 0.70, and 29% of a small clinic's words found at 1% false positives. On seeds 1 and 2, with 30 to 32 clinics:

| Dense step | `second/wordings` | BANKING77 |
|---|---|---|
| All notes | 61.2, 71.5 | 90.2 |
| **Skip notes with a unique word** | 61.2, 72.0 | 89.7 |
| The same, counted within the batch | 62.0, 72.4 | not run |
| Embed those notes again without the word | 61.7, 71.5 | 89.8 |

Embedding again gained nothing measurable, and needs a second cache. Counting within 512 notes would skip most of a large site's long notes for good.
A small clinic with long real notes may train no dense network at all; that was not measured.

## Measurements

`python -m benchmarks.leaks holder DATA --clinics 32 [--model neural]`, seed 211. Each cell is the range of the AUC over both generators'
`conflict` and BANKING77, small and other clinics, and 1 and 20 rounds.

| | Before | After |
|---|---|---|
| Word, built-in | 0.83-0.98 | 0.43-0.53 |
| Word, neural | 0.82-0.98 | 0.46-0.52 |
| Whole note, built-in | 0.63-0.83 | 0.59-0.81 |
| Whole note, neural | 0.70-0.89 | 0.70-0.87 |

The study's note test was stronger against the built-in model without the rule (0.92 to 0.98), so these are lower bounds.

The change in accuracy from each part alone, in points, after 30 rounds, on seeds from 211, on which nothing was tuned:

| | `first/conflict` | `second/conflict` | `second/wordings` | Other |
|---|---|---|---|---|
| Linear rule, built-in, 48 clinics | -0.4, -0.2, -0.2 | 0.0, +0.2, +0.1 | +0.4, +0.7, +1.6 | Short rows, 6 clinics: 0.0, +0.1, +0.2 |
| Dense rule, 1 MB experts, 32 clinics | +0.1, -0.7 | not run | 0.0, +0.1 | BANKING77, 20 clinics: -0.2 |
| Neural, both rules and [the changes to the sums](sum-attribution.md) | +0.9, -1.9 | not run | -1.4, +0.5 | BANKING77: -0.2 |

Any perturbation of the sums moves a single run by up to 2 points, so only the means are informative.

## The cost with 200 clinics

Means of seeds 103 to 105, before the rule applied to shared updates (5ad1714) and after (938b9b3). The trainers and the moves also changed in between.
The last column was published before any privacy change.

| | Before | After | Earlier |
|---|---|---|---|
| Built-in, first generator, five scenarios | 82.1 | 81.8 | 81.2 |
| Built-in, second generator | 91.7 | 91.5 | 90.9 |
| Short rows, without and with columns | 53.7, 62.0 | 53.2, 61.3 | 54.2, 62.1 |
| Neural, both `wordings`, 50 clinics | 66.5, 69.7 | 65.8, 66.5 | |
| Best attribution, where chance is 8% | 88-90% | 8-12% | |
| Word AUC, neural | 0.42-0.53 | 0.39-0.54 | |

On short rows, abstentions cost 0.5 points, and nine in ten are for rarely trained emergency terms. They stay.

## Recovering BANKING77

With 100 clinics it fell from 92.6 to 90.8. Each change alone, on seed 1, with 20 rounds and 1.2 MB experts:

| Change | Points |
|---|---|
| No rule on the shared update; none on the dense step, which skips 64% of the notes. Both leak. | +1.0; +0.9 |
| A third of the proximal term; three times the output step; the general network trains alone on all notes | 0.0; -0.2; -0.1 |
| Embedding a note without its unique words; exempting function words | -0.2; -0.3 |
| **A personal linear layer on the embedding** | +1.6 |
| The same with equal label mixes; with 20% random labels; with frozen dense tensors | -0.1; +1.2; +3.3 |

**Wrong guess:** that triage labels are always measured as ordered, and that the prior scale follows their noise. The speed benchmark's notes have a
`label_order` of 0, and a large network has a low prior scale at any noise. The layer then overfitted, which cost 2 points with 80 simulated clinics. Real
clusters fell by 3 to 7. It now needs six labels, and its precision follows the clinic's error rate. That gives up about 0.4 points on BANKING77.

Open: why those labels are measured as unordered, and what it costs. With 8 clinics of equal label mixes and only the general expert, BANKING77 fell from 90.4
in round 10 to 89.1 in round 20.
