# The neural model

**Problem.** The built-in model's 20 MB experts were padding: 74.7% against 75.1% at 61 KB. It also knows only the words that it has
seen. With one of each complaint's four wordings held out from training, it scored 48% on the first generator and 42 to 49% on the second,
against 77% and 89% on the other wordings. In a preliminary study, plain MLP experts over MiniLM scored 53% on synthetic triage, against 74%.

Figures here are from tuning: the simulator, 100 clinics, 40 rounds, seed 10, widths of 128 to 1,024, one run each. Differences under
0.4 are noise, and the built-in model changed between the tables. BANKING77 was tuned on its test set, with another partition than the
reported one. docs/neural.md has the final figures. A pair `a / b` is held-out wordings / other wordings.

## What to encode

Pooled logistic regression on the terms and an embedding gained little on held-out wordings: from 48% to 52% and 49% with the whole note, and
to 47% and 51% with the first clause. **Wrong guess:** that adding the embedding as features would be enough. The words of a seen wording fit
the labels as well as its embedding does, so nothing makes the model use the embedding. With the true complaint in place of those words, the
same regression reached 66% and 87%. The gain is therefore in routing, and in making the expert carry the complaint's effect.

One embedding per note, without its numbers, named the complaint of a held-out wording best (85% and 57% by the nearest centroid, against 70% and
48% for the first clause and 83% and 43% for a sum over clauses), and costs one pass.

| Encoder file, 33 tokens | Alone | In a batch of 32 | Resident memory |
|---|---|---|---|
| Quantised | 6.1 ms | 4.4 ms | 100 MB with its libraries |
| float32 | 20.6 ms | 12.4 ms | 180 MB |

Notes are encoded one at a time. The quantised network scales activations over the whole batch, so a prediction would depend on its neighbours.

## The gate

| Nearest true centroid, seen / held-out wordings | First generator | Second generator |
|---|---|---|
| Plain cosine | 91 / 86 | 86 / 57 |
| Whitened by the within-complaint covariance | 99 / 87 | 100 / 73 |
| Only its 32 largest axes removed | 98 / 87 | 99 / 72 |

The covariance would add 590 KB to every shared version; 32 axes add 49 KB, and subspace iteration finds them from masked sums. Without
labels, the word gate's clusters start the centroids. On the second generator, purity / correct routes of held-out wordings were 0.80 / 0.43
for the word gate alone; after four steps, 0.85 / 0.52 with its scores at weight 0.4; 0.87 / 0.57 at weight 0.1; and 0.89 / 0.63 with the axes
divided by their variance instead of its root. The first generator went from 0.94 / 0.59 to 0.94 / 0.83. Clusters that merge two complaints are never
split, which is the largest gain left. With 13 distinct phrases the 32nd variance was zero, and whitening erased every axis; hence the floor.

## Making the experts carry the complaint

| Change, each by itself | First generator | Second generator |
|---|---|---|
| Built-in model | 49.7 / 76.5 | 36.3 / 88.2 |
| The embedding gate, dense tensors frozen | 52.2 / 76.5 | 36.2 / 88.5 |
| Dense step on the residual that the linear step leaves | 59.4 / 76.0 | 38.5 / 88.5 |
| The same with routed steps ten times as long | | 44.2 / 87.5 |
| The same from the residual before the linear step | | diverged |
| Normal steps, and 30% of the notes train without their first phrase's terms | 62.8 / 76.7 | 55.5 / 87.9 |

Dropping those terms for every layer cost BANKING77 1 to 2 points, because its notes are one phrase and the biases then fit the whole residual. Hiding
them from the dense step alone gave 62.5 / 76.5 and 51.6 / 88.5, and the sharper gate then 63.5 and 55.5.

## The general expert

Alone, its dense network reaches 91.5% on BANKING77 in 40 rounds. Inside the model, the total stayed at 88.5 to 90.1% after 20 rounds, and that
network by itself scored 60%: the terms and the routed experts fit each training note first, and leave it no gradient. Training it without the
routed experts' logits gave 91.4%, but the runs on triage notes with that change lost 2 to 4 points (they also had faster hidden steps, see below).
It now trains alone only on notes of a single phrase, where the embedding has seen all that the terms have: 91.4% after 20 rounds, and 92.2% after 40.

The routed linear layers still cost 0.8 points there (91.4% against 92.2% after 20 rounds): each learns which labels its few notes had, and
overrules the general network on a note that the gate sends next door. Their prior precision now grows with the cube of the label count above five,
which is fitted to this one data set. Letting the general network train alone on every note would add 0.3, but applies only where terms add nothing.

Every clinic therefore contributes to the general expert's dense tensors. Without them, triage lost 0.3 to 0.8 points, and they carry BANKING77.

## The hidden layer

The output layer starts at zero and is solved by four conjugate-gradient steps; the hidden layer takes one line-searched gradient step,
which is a product of two factors and never a dense matrix. It has no prior, because decay towards its initial value has full rank.

| Hidden proximal precision, relative to the output's | 0.1 | 1 | 3 | 10 | frozen |
|---|---|---|---|---|---|
| First generator, other wordings | 70.6 | 76.3 | 77.0 | 77.5 | |
| BANKING77, the general network alone | 91.4 | 91.1 | | | 90.7 |

The 0.1 run on triage also had faster output steps. Noisy ordered labels want a slow hidden layer and 77 clean ones a fast one, so the precision is 40
divided by the label count. That rule, like the two other powers of the label count, is fitted to these two cases. On triage notes the hidden layer moves by
only 1 to 2% of its norm in 40 rounds, against 8 to 13% on BANKING77, and is then close to a set of random features. Annealing the dense steps changed nothing.

## Encoding

With 100 clinics on seed 103, before the last change of the priors, `lowrank` scored 91.21% against `float32`'s 91.21% on BANKING77 (3 MB experts), and 73.86%
against 73.74% on the first generator's `conflict` (1 MB).

## Speed

A pass over 20 MB takes 2.3 ms for one note and 30 ms for 200, so a clinic's time is one pass per used expert plus 0.15 ms per note and
expert. The logits that personalisation computes after the merges are cached by version, and the next round's training reads them, which leaves it one
pass per trained expert. For two to eight notes, blocks of 256 units avoid OpenBLAS's repacking (2.7 to 4.1 ms, against 4.5). Holding the cache as
one array per expert over all notes would have taken 2 GB with 77 labels and 100,000 notes.

## Accuracy on synthetic notes as of 5e54c9a

Percent after 40 simulated rounds with 20 MB experts, as the mean of seeds 103 to 105, or of two of them for BANKING77. [quality.md](../docs/quality.md) has the method, the targets and the encodings.
These figures are [as of 5e54c9a](../docs/performance.md#commits), before masks; smaller single runs since then scored 0.3 to 0.6 lower. Triage notes and labels are synthetic. A run takes about an hour of one core and 6 GB, so set `--jobs` by the memory.

| 200 clinics | First generator | Minus built-in | Second generator | Minus built-in |
|---|---|---|---|---|
| `skew` | 83.2 | +0.0 | 91.8 | +0.0 |
| `conflict` | 81.3 | +0.7 | 90.1 | +0.3 |
| `hot-rare` | 80.3 | +0.4 | 91.6 | -0.1 |
| `iid` | 81.9 | -0.2 | 92.3 | +0.1 |
| `garbage` | 83.3 | +0.3 | 91.9 | +0.2 |
| `wordings` | 69.0 | +20.3 | 72.5 | +22.0 |

In `wordings`, each test note words its complaint as no training note does. The model is then overconfident, with a calibration error of 0.12 to 0.15.

| First generator's `conflict`, seed 103, all with this model | Accuracy |
|---|---|
| **peermoe**, [on a real cluster](quality-tuning.md#a-real-cluster) | 78.9 |
| FedAvg | 64.2 |
| Fine-tuned FedAvg | 70.6 |
| FedAvg with peermoe's personal shifts | 75.4 |

FedAvg has the settings that were tuned on the built-in model.
