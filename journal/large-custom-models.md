# A custom model with 64 experts of 20 MB

The model is `benchmarks/full_rank_model.py`. [docs/serving.md](../docs/serving.md#catching-up) has the cluster's figures.

## Memory

**Roofline.** PyTorch takes 0.3 GB, and eight trained experts with gradients and Adam's moments 0.64 GB. `create_module` itself needs 1.28 GB.

| Peak anonymous memory of a trainer alone with 590 notes, MB | Start | Predictions | Training |
|---|---|---|---|
| Before | 2,829 | 1,683 | 3,430 |
| Idle experts are unloaded, and batches are grouped by route | 2,829 | 529 | 1,290 |
| The probe keeps the original weights in a file | 1,589 | 526 | 1,280 |

CPU time and the number of decoded experts did not change. Unloading without grouping was not run: a random batch of 32 notes reads about 25 experts, so each step would decode most of them again.
Grouping orders only the notes of untrained experts, and only in a model above the limit. Its effect on the shared parts' accuracy was not measured.

**Failed:** reading the initial shared parts from the first instance saved 3 of 21 CPU-s at start, but the second instance is what detects a factory that reuses tensors.

## Catching up

**Roofline.** In 150 s a rural link carries about 440 MB, which is 1.38 bytes a weight, without any time to start. A snapshot had 8 bits while that lost under 2.5% of the added changes, and 16 afterwards,
which this model reached after about 25 merges.

| Option | Result |
|---|---|
| **The fewest bits from 8 to 16 that keep the bound** | A random walk takes 1.17 bytes a weight after 50 merges, 1.29 after 200 and 1.42 after 1,000, instead of 2.17. Its error after 1,000 is 1.7%. |
| Always 8 bits | Not built: the error grows with each flattening, and pretrained weights would lose small updates. |
| Entropy coding | Not built: Gaussian blocks have 7.8 bits of entropy in 8 (calculated). |
| The same rule for the first flattening | It doubled that merge's error, so the initial weights keep 16 bits for five merges. |

**What stands in the way.** The clinic downloads at the link's rate (164 MB in 56 s), but only after 21 to 27 s in which it builds its module four times. The bound needs 5.6 + log2(r) bits for weights that are r times the changes of five merges, so a pretrained model that is tuned gently stays at 16. **Next:** let a clinic that has the
checkpoint download only the change.

A merge of such an expert takes a root 45 CPU-ms without folds. With a fold in each, it takes 30 to 76, and 120 to 210 in every fifth, which flattens. That is inside the round; the shipped models never fold.

## Learning

On BANKING77 with seed 0, an eighth of the coordinates scored 69.9, 76.1 and 79.2 in rounds 20, 40 and 60 with Adam, against 73.7, 79.5 and 83.0 for `float32`. With SGD it scored 76.6, 80.0 and 81.0 against 78.5, 81.2 and 82.0.
The gap is thus mostly a delay. A basis that all authors share before they train keeps an eighth of a delta's energy; error feedback [was no better](model-coordinates.md#custom-models). No further method was tried.

## Bugs

| Bug | Cause and fix |
|---|---|
| A recruit sent zeros | The module routed no note to the expert. It now trains in the position of the busiest expert, on five of that one's notes. A clinic without such notes sends nothing. |
| Honest clinics were `repeatedly_clipped` | With Adam, 16, 108 and 543 examples gave norms of 4.0, 9.2 and 18.9, and SGD's grew a little less: about the root of the count. They are still clipped, but that much is not reported. |

## A PyTorch clinic's memory and downloads

The PyTorch clinic takes 21 s to start, with a peak of 1.73 GB, which **misses** the target of 1.5 GB because `create_module` builds every expert. It has 0.87 GB of anonymous memory after a round.
It downloads 0.34 MB for each merged expert, so at most 22 MB a round. A package has 10 MB for an expert's first five merges, then about 5.9 MB, and 7.1 MB after 1,000; more if its changes are small beside its weights.
