# Exact sums on the public basis

It replaces the encoding of [low-rank-encoding.md](low-rank-encoding.md) and [packages.md](packages.md). [public-basis.md](public-basis.md) chose the basis.

**Problem.** Each author sent factors in its own basis. Masks cannot hide those, roots had to factorise their sum, what a step left out needed a protocol
of its own, and a package grew from 0.2 to 10 MB over 40 to 150 merges.

**Decision.** A contribution is one integer vector with one scale. A version is a snapshot plus all coordinates since the last fold, as `int16`, and a
step carries those coordinates whole. The ledger's blobs are unchanged: a package, a step and a remainder.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| The scale | One power of two for each contribution, over orthonormal coordinates, with stochastic rounding | One for each tensor: the ledger would need each tensor's scale, the multipliers would not fit 32 bits, and one norm check would no longer bound the change. A tensor at a tenth of the integer step keeps its mean anyway. |
| Buffers | Beside the vector, with their own precision | In it: a running variance that moves by 10,000 would give every weight an error of 0.15 (calculated). |
| Unmasked sums | Float64, in which a float32 coefficient times a power of two times 16 bits is exact | Integer multipliers in every plan. The bits are the same for coefficients that come from multipliers, which a test checks. |
| A step | All coordinates since the snapshot | The merge's difference: it could have 4 bits, but a clinic that missed n rounds would download n steps or a larger package. |
| The snapshot | Inside the package. A holder's store keeps its large parts in shared files. | A fourth kind of blob: records, heads, repair, releases and exports would each need a second digest. |
| Whether a step applies | The clinic tries the newest one, and takes the chain or the package if the snapshot differs | A snapshot digest in every record and head. Trying wastes at most one step for each catch-up. |
| An API delta's rounding error | The next merge without an API delta adds it whole | Draining it at 4 bits a merge keeps steps dense for about 26 merges (calculated). |

## A version's precision

**Wrong guess:** that `int8` would do, because it cost no accuracy and the remainder keeps the sum exact. Its error is relative to all merges since the last
fold. In a fault run with 140 merges in constant directions, a trainer's served coefficient was off by a quarter of one contribution. With `int16` the error stays under 1.2% of one after
400 merges, for twice the download, and the same fault run found no such error. A switch to `int16` once it is needed would double a round's bytes in mid-life instead.

## Folds

A fold moves one merge's coordinates into the snapshot as `int8`, and drops their rounding error, because that error is on a basis that nobody uses again. `int16`
would keep it, but a model that folds at every merge would then download 42 MB a round instead of 21 (calculated for 64 experts).

Folded coordinates are flattened to dense values above 0.3 bytes a weight. Each flattening rounds the whole matrix again, so the loss grows with the square
root of their number. **Wrong guess:** that the old rule, `int8` while its error is under 10% of what is added, would do. It relied on a remainder to return the
error. Without one, the loss passed 2% of the total change within 160 folds. The limit is now 2.5% of what is added, after which the values are `int16`.

**Wrong guess:** that unseeded initial weights could stay float32 beside the folds. A PyTorch model's package then had 20.5 MB after 21 merges and 26.2 MB after
150, where the previous encoding had 5 to 12. The first fold now flattens them too.

That leaves 2.03 to 2.35 bytes a weight for a model whose changes are small against its weights, so a rural link needs 210 to 240 s for 64 experts of 20 MB (calculated). The target is 150 s, and
the previous encoding took 142. `int8` would meet it, but only by adding 0.6% of the weights' norm as noise at each flattening. The next idea is
a second blob of the version that holds that error at the roots, with an occasional corrected snapshot for the clinics.

## Each change's gain

One core of a shared AMD EPYC machine, single runs.

| Change | Before | After |
|---|---|---|
| Rotated runs instead of a sort: creating a basis over 400,000 indices; over 5,000,000 | 19 ms; 402 ms | 2.2 ms; 38 ms |
| Shared files: what a root writes for one merge of an unseeded 20 MB expert, as the mean of merges 2 to 21 | 20.5 MB, the package's size | 0.56 MB |
| Whole coordinates in a step: the download after 48 missed merges | the package | one step |

The built-in model with 6 clinics scored 46.5% in round 6, against 47.4% with the previous encoding, in one run of each. Its peers sent 4.0 MB a round instead of 2.3, because
a small tensor had 16 bits up and 8 down instead of 4. It now has 16 both ways.

[performance.md](../docs/performance.md#a-long-life) has the cost of a round after 20 and after 1,000.

## What stays of the old encoding

A clinic's files may be a released package and up to six released steps, and a step could trigger a snapshot by subspace iteration. So `migrations/released_encoding`
keeps that arithmetic bit for bit, without the author's factorisation, the roots' steps and the tail's encoder. A fixture that release 0.2.0 wrote checks it.
