# Low-rank updates

[packages.md](packages.md) continues this entry, and replaces its dense merge and fixed rank.

**Problem.** A rural clinic needs 17 s to upload eight dense 4-bit updates of 20 MB experts. A preliminary study found that
rank-16 factors, 14.6 times smaller, cost 0.1 to 0.3 points on BANKING77 under SGD if the step's remainder is kept, and that
top-k, masks and a shared basis lose 1 to 5 points under partial participation. It also found that float factors decode to
different bits on different BLAS kernels, which two agreeing roots and digest-checked steps cannot allow.

## Exact products

A sum of integers below 2^24 is exact in float32 in any order, with or without fused multiply-add. The long factor's codes are
at most 8 in magnitude. Each row of the short factor, with coefficients and scales multiplied in, is rounded to the finest power
of two at which 8 x its absolute sum stays below 2^24. One BLAS call then sums up to 512 directions exactly, and the rounding
costs 0.005% of the sum's norm (0.02% with 2,048 directions, which was also no faster). The step is found by two rounds of
subspace iteration on the sum rounded to 11 bits, with the same trick, and a Gram-Schmidt that adds with `cumsum`, the only NumPy
reduction with a defined order. A zero product's sign depends on the kernel, so 0 is added to each product.

The test runs a merge on the Nehalem, Sandy Bridge and native kernels, the first with NumPy's AVX paths off, and checks that an
ordinary float product does differ between them. Authors need no reproducibility, since they store their bytes, and use LAPACK.

Flush-to-zero changed the digests of sums with subnormal values. Avoiding subnormals would have changed stored digests, so the
codec switches to the default floating-point environment for each call. That also covers a changed rounding mode.

## Two remainders

The first plan was that a step with any API contribution is dense. That would have flushed the trainers' whole low-rank remainder
into it, far outside the documented bound for the API delta, and made every step that the history checker touches 2.6 MB. Instead
dense values and factors are summed and rounded apart, and blocks of zeros are not stored: a tracer adds about 100 bytes. A dense
rounding error that no contribution touches moves into the low-rank remainder, or one dense contribution would keep about 25
later steps dense (calculated).

## Rank

Wrong guess: keeping 70% of the squared norm would do for any model. It does on synthetic triage notes, where the models below reach only
35 to 47%, and hid the loss. On BANKING77, with Adam, an embedding table and two MLP layers in each expert
(`python -m benchmarks.encoding_quality`; 12 clinics, mean accuracy of rounds 16 to 20, seed 0):

| Share kept | Rank of a step | Accuracy | Peer MB, with steps counted at rank 16 |
|---|---|---|---|
| `float32` | | 67.8 | 4,550 |
| `int4` | | 68.0 | 613 |
| 70% | the contributions' median | 58.9 | 103 |
| 70% | the largest allowed | 64.3 | 108 |
| 90% | the median | 66.6 | 202 |
| 90% | the largest allowed | 67.4 | 202 |
| 97% | the largest allowed | 68.4 | 276 |

Both directions matter. The default keeps 95%, with steps of four times the median rank.
Over seeds 0 to 2 that lost 0.8 points on average. A projection is shorter than the delta, which acts as a lower learning rate on a
curve that is still rising, so the factors are now scaled to keep the delta's component along itself. The same seeds
then lost 0.4, and five seeds 0.3 (docs/pytorch.md). That gain is within the noise: `int4` also differs from `float32` by up to 0.8 on a seed.

Client error feedback was not built: it needs 20 MB for each expert that a clinic ever trains, and the study found it stale under
partial participation. The neural model declares rank 16, because adaptive ranks would let one clinic's delta set the round's time.
On 100 clinics and one seed (`python -m benchmarks.neural_quality`), it scored 91.2% under both `float32` and `lowrank` on BANKING77 with
3 MB experts, and 73.7% and 73.9% under conflict with 1 MB.

A convolution kernel was first reshaped to the squarest matrix, which multiplied its rank by the number of input channels that
moved to the rows. It is now split after the first axis.

## Speed

One core of a busy AMD EPYC VM, at about 65 GFLOP/s; 5 million weights, rank 16:

| Operation | ms | Bound |
|---|---|---|
| Encode a dense delta | 44 | four passes and a norm |
| Encode a delta given as 40 factors | 17 | |
| Validate and measure from the factors | 0.9 | |
| Add one contribution, in a batch of 32 | 2.7 | 2.5, the product alone |
| Find a step and subtract it | 70 to 87 | nine passes over 20 MB |
| Encode the remainder | 15 to 18 | |
| Apply a step in place | 5 to 8 | 2.5 for the product, 2 for the pass |

Applying in ranges of columns took 15.6 ms, and in contiguous rows 8.3. For batches it is the other way round: ranges of columns
need no fresh pages, and took 74 ms against 90 for 32 contributions.
