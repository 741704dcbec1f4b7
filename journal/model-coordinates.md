# The models' coordinates

**Problem.** A masked contribution is dense, with 3 bytes for each value. `neural` sent rank-16 factors of a 12,813 x 384 matrix in each clinic's own
basis, a large `builtin` expert sent sparse indices, and a custom model's delta got whatever rank it needed. None of these can be summed under masks.
A rural clinic may upload 0.75 MB with `neural`, and download 25 MB with a large custom model.

**Decision.** `builtin` and `neural` solve their steps in the coordinates of a [fixed basis](public-basis.md) along the long side. A custom model stays
dense as far as the bytes allow. Beyond that its delta is projected along the long side, scaled up by a gain that follows its sparsity, and the basis changes at each merge.
No author keeps an error. The rules are in `model/ranks.py`.

All runs are in the simulator, with one seed unless stated. Triage notes and labels are synthetic. A model ran the experiments.

## `neural`

Rank 16 on the short side would be 205,000 values for each expert. On the long side a coordinate moves a group of hidden units with random signs.
For the output layer that is a count sketch of the activations: it keeps their inner products on average, so the solver and its precisions did not change.

Twenty rounds, exact merges, seed 10. Wordings have 50 clinics, and BANKING77 100. Differences under 0.5 are noise on BANKING77, and under 1 on wordings.

| Expert size | Output groups: general, routed | Hidden groups | First wordings | Second wordings | BANKING77 | Exported |
|---|---|---|---|---|---|---|
| 3 MB | Unrestricted | Unrestricted | 62.6 | 63.7 | 92.7 | 90.1 |
| 3 MB | Unrestricted | Frozen | | | 92.4 | 90.1 |
| 3 MB | 1,024; 256 (BANKING77: 64) | Frozen | 63.5 | 65.2 | 92.4 | 90.0 |
| 3 MB | The same | 32; 4 (BANKING77: frozen) | 63.7 | | 92.5 | 90.0 |
| 20 MB | Unrestricted | Unrestricted | 62.9 | | | |
| **20 MB** | **2,048; 256** | **32; 4** | 62.3 | | 92.3 | 89.8 |

The hidden layer's gain, 0.1 to 0.2, is within the noise. It is still trained because it fits the budget, but nothing here shows that it pays for its time.
Its step cannot be normalised like the output's: one coordinate moves up to 3,200 units, and the step would leave the range in which the network is linear.
Its precision grows with the root of the group size; growing with the size itself scored 62.2. Folds were not tried.

The linear layers are 84% of the upload. A routed one keeps 15,360 values at any label count, since its prior grows with the cube of that count.

## `builtin` above its default size

The default 3,072 buckets are dense. A larger layer is trained in 8,192 or 4,096 signed groups of buckets, by a design matrix with signs. The step's
preconditioner needs each group's term frequency, but the shared table has only 8,192 entries.

| 24 clinics, first generator's `skew`, without masks | Seed 10 | Seed 11 |
|---|---|---|
| Default size | 72.0 | 72.4 |
| 1 MB with sparse updates, before the merge's influence limit | 71.7 | 74.8 |
| 1 MB; a group's frequency is the sum of its buckets' shares, or that of its most frequent term in the batch | 69.9 | 73.5 |
| The same with four times the groups | 69.4 | |
| **1 MB; only the batch's terms count** | 70.7 | 73.8 |

**Wrong guess:** that the unbiased sum would be the better estimate. It is nearly the same for all groups, and so slows every rare term. A large expert
is now about as good as the default size, and one point below its sparse form.

## Custom models

`benchmarks/encoding_quality.py` on BANKING77: 12 clinics, the mean accuracy of rounds 16 to 20, which varies by about 1.5 between seeds. Every matrix is
reduced to an eighth, by a prototype outside the codec. The gain multiplies the least-squares projection; 2.8 keeps the norm, and 8 is unbiased.

| Method | Side | Merges on one basis | Gain | Adam | SGD |
|---|---|---|---|---|---|
| Dense | | | | 66.6 | 77.5 |
| Projected delta | long | all | 1; 2.8; 8 | 46.4; 48.5; 36.8 | |
| | short | all | 2.8; 8 | 38.7; 35.6 | |
| Projected gradients, so that the optimiser trains the coordinates | long; short | all | | 49.7; 37.5 | |
| Projected delta | long; short | 4 | 2.8 | 62.3; 55.0 | |
| | short | 1 | 2.8; 4.8 | 60.5; 61.1 | |
| | long | 1 | 1.7; 4.8; 8 | 62.9; 63.4; 55.2 | ; 73.4; 74.7 |
| | **long** | **1** | **2.8** | **66.5** | **68.3** |
| Error feedback, decaying by 0.9 a round | Adam short; SGD long | 1 | 1 | 60.4 | 71.1 |

**Wrong guess:** that training through the projection would rescue a fixed basis, as it does for the shipped models. An embedding table needs its rows
apart, and no optimiser can give that back. Only new bases do. Error feedback then equalled the scaled projection with Adam and gained 3 points with SGD, for a
dense buffer for each expert and clinic, so it was not built. SGD's deltas are sparse and need the unbiased gain, at which Adam's noise dominates.

The gain therefore follows the delta's sparsity. With r the ratio of the squared norms before and after the projection, and d the share of the rows that the
delta effectively covers, it is the root of r / d, and at most r. The noise in a row then does not exceed a typical changed row, and a delta on the basis is unchanged.

| Through the codec, with the later merge rule | Adam | SGD |
|---|---|---|
| `float32` | 70.8 | 78.0 |
| The gain that keeps the norm | 66.9 | 66.0 |
| **The gain by sparsity** | 67.9 | 74.7 |
| The same with seed 1 | 65.6 | 72.9 |

The first default gave every expert 327,680 coordinates, which would have projected this model's table to an eighth. The limit is now for a round, so
a model with few experts stays dense and learns exactly as before.
