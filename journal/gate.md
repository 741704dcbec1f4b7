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

## Under masking, and on the second generator

The coordinator no longer sees each clinic's sums by expert, which k-means used as its points. Clinics now sum over eight cells per prototype, cut by random
hyperplanes; purity on the first generator is 0.93 (0.93 with 32 cells, 0.94 with seven steps instead of three).

The second generator's purity turned out to be 0.78: about ten experts had clustered a writing style, whose words predict each other. That, and not the
matcher, limited it under conflict. With the true groups the model reached 87.2% at round 24, against 87.0% at round 20 with the found ones and 91.1% without conflict.

| Each change by itself | First generator | Second, two seeds | BANKING77 (by label) |
|---|---|---|---|
| None | 0.93 | 0.78, 0.81 | 0.30 |
| Word vectors x IDF; x IDF squared | 0.93; 0.95 | 0.85, 0.86; 0.86, 0.88 | 0.30; 0.25 |
| Contexts x IDF squared | 0.92 | 0.85, 0.87 | 0.31 |
| Word vectors x association with the label | 0.92 | 0.82, 0.84 | 0.35 |
| Label's weight in a context 0.4; 0.8 | 0.92; 0.93 | 0.82, 0.84; 0.80, 0.84 | 0.44; 0.50 |
| Own phrase's weight 0; 0.3 | 0.85; 0.86 | 0.76, 0.76; 0.62, 0.65 | 0.30; 0.28 |
| 48 dimensions; 4,096 buckets (both too large for three clinics' allowance) | 0.92; 0.91 | 0.83, 0.88; 0.78, 0.85 | 0.35; 0.34 |
| **Both IDF powers 1.5, label 0.4, softer whitening and shrinkage** | 0.94 | 0.85, 0.86 | 0.40 |

Accuracy under conflict on the second generator rose from 87.1% to 88.3%, together with smaller changes to the priors. Top-2 routing and the learned gate were removed.

## New topics

Two complaints first appear after round 40, on 50 clinics. Their notes had only boilerplate to be routed by, and scattered over experts whose biases belong to
other complaints. The general expert cannot cancel a different bias for each.

| Accuracy on them, ten rounds later | First generator | Second generator |
|---|---|---|
| Fixed gate, shared parts in one round of eight | 66.1 | 78.9 |
| **The least used experts move to the new words; shared parts in every round** | 70.9 | 88.5 |
| The same model, pooled and retrained | 73.5 | 90.4 |

Refitting the whole gate was not tried: it would reroute every note. Comparing with the previous round's frequencies would miss a topic that arrives over
many rounds, so the shared parts keep each word's frequency from when it got its vector.
