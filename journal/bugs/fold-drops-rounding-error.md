# A fold dropped its rounding error

**Found by** a model that compared the manual with the tests. The weights of a projected custom model lacked 0.4% of the contributions' norm after 8 folds, and up to 2% after 160.

**Cause.** Folded coordinates had 8 bits, and a flattened snapshot as few as kept its error under 2.5% of what it added. Both errors are outside the bases of later merges, so no remainder returns them.

Measured on one 1,024 x 1,024 matrix of rank 128, with a fold in every merge. The sizes are those of the 160th.

| Option | Missing after 8 folds | After 160 | Step | Package |
|---|---|---|---|---|
| Before | 0.71% | 1.7% | 135 kB | 1.48 MB |
| 16-bit coordinates alone | 0.90% | 1.4% | 266 kB | 1.34 MB |
| 16-bit flattening alone | 0.39% | 0.39% | 135 kB | 2.27 MB |
| **Both** | 0.004% | 0.015% | 266 kB | 2.13 MB |
| A dense remainder, projected onto each new basis (a prototype) | 0.77% | 0.44% | 135 kB | 1.48 MB |

The last option loses nothing, but returns an eighth of the error in each merge. Its remainder has 2 bytes a weight, 10 MB for each retained version of a 20 MB expert, which the roots would write before every commit.

**Fix.** Both have 16 bits, the precision of a version without folds. What is below that is still rounded off, as it is in float32 weights. Steps have version 3, and stored ones of version 2 apply as before.

**Cost.** It concerns only projected custom models, because the shipped ones do not fold. With `fold_interval=1` a step doubles: 42 MB a round instead of 21 for 64 experts (calculated).
A package takes 2.03 to 2.35 bytes a weight, as that of a pretrained model already did, instead of [1.2 to 1.4](../large-custom-models.md#catching-up). Snapshots are flattened more often. No accuracy was measured.

**Tests.** `test_folds_lose_no_more_than_other_merges` and the two after it in `tests/blobs/test_package.py`.
