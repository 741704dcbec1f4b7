# The gate

**Problem.** The first gate was the preliminary study's: k-means over an IDF-weighted sketch of a note's words. Only 43% of
an expert's notes had its commonest complaint (purity). Routing by the true complaint raised accuracy from 68.5% to 74.5%,
three times the 2 points that the study had put on a perfect gate. The clusters followed boilerplate ("seen by PCP last wk")
and each clinic's spelling of the vitals, and synonyms ("CP", "chest pain") shared nothing.

**Options.** Purity of pooled k-means with 63 clusters on 128 clinics, measured, one seed. "Boilerplate" adds two long
filler sentences to every note and shuffles the sentences.

| Note vector | `skew` | `iid` | 24 clinics | Boilerplate | BANKING77 (by label) |
|---|---|---|---|---|---|
| IDF-weighted words | 0.61 | 0.59 | 0.62 | 0.36 | 0.31 |
| Words weighted by their association with the label | 0.70 | 0.71 | 0.66 | 0.72 | 0.41 |
| Words weighted by how well they predict the note's other sentences | 0.82 | 0.83 | 0.83 | 0.81 | 0.31 |
| Sum of word vectors: the mean sketch of the other sentences | 0.95 | 0.95 | 0.93 | 0.79 | 0.36 |
| **The same, with each vector's length squared** | **0.95** | **0.97** | **0.94** | **0.95** | 0.35 |
| The same after six power iterations | 0.93 | 0.94 | 0.93 | 0.91 | 0.38 |

Wrong guess: that the vectors would need several rounds of power iteration. One pass is best, so the gate exists after
round 1, and clustering the word vectors themselves seeds the prototypes without a message per note.

Federated, each change by itself from a purity of 0.95 (200 clinics, 5 rounds): no k-means rounds after the seeding 0.87;
lengths not squared 0.91; no whitening 0.94; 16 dimensions and 2,400 buckets 0.93; 64 dimensions 0.95; 4,096 buckets 0.96.
24 dimensions x 1,536 buckets keep the shared parts near 256 KiB. Small weights on the word's own phrase and on the label cost
nothing here, and are there for notes of one phrase, which have no other sentences.

**Ablations before [the last tuning](quality-tuning.md)** (`conflict`, 200 clinics, 40 rounds, one seed, points of accuracy):

| Change | Scenario | Accuracy | Exported model | Peer bytes x |
| --- | --- | --- | --- | --- |
| Gate without co-occurrence | conflict | -12.6 | -6.7 | 1.17 |
| Learned gate | conflict | +0.5 | +0.1 | 1.13 |
| Top-2 routing | conflict | -0.0 | -0.3 | 1.20 |

The learned gate's gain is within the noise, and moving routes cost bytes. Top-2 routing gains nothing.

**Choice.** Word vectors from co-occurrence, top-1 routing, and a fixed gate. The gate does not collapse: the exponential of
the entropy of its usage is above 40 of 63 experts in every scenario and on both generators.
