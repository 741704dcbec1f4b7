# The PyTorch adapter

**Problem.** An arbitrary module must fit a protocol that versions each expert separately, loads experts lazily, and
predicts while it trains.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How are tensors declared? | Name patterns that must cover every tensor and each match one | "Everything else is shared" is shorter, but sends a misspelt personal tensor to the coordinator. |
| How do experts train? | All selected experts and the shared parts in one pass | One pass per expert would overlap training with uploads, but costs up to 8 passes, and with top-2 routing each expert corrects the same error. |
| bfloat16 | Float32 copies in the optimiser | Stepping bfloat16 directly loses any step under 2^-9 of the weight. Converting the module breaks code that casts inside `forward`. |
| Integer buffers | Exact in float32, delta zero | A weighted mean of indices is not an index. |
| Running statistics | Half of the local change | A merge may double the mean delta, which takes a variance that fell from 1 to 0.1 to -0.8. |
| Concurrent prediction | A second instance of the module | A lock makes predictions wait for a training pass. `functional_call` swaps tensors in the one instance, so it is not thread-safe. |
| Lazy experts | Untouched zero pages | The meta device saves the brief peak at construction, but fails in any `forward` that touches every expert. |
| Signatures | Residuals with the experts zeroed | With a cohort's own experts the residuals vanish after a split, so the matcher would rejoin it. |

These rejections are by reasoning, not measurement.

Lazy experts first used `np.zeros`, on the wrong guess that `calloc` returns untouched pages. With 64 experts of 20 MB and
none loaded, a trainer added 2,443 MiB of resident memory: glibc raises its mmap threshold after a large block is freed,
then reuses and clears heap memory. Anonymous mappings alone left 1,584 to 2,443 MiB, because the freed blocks stayed in
the heap. With `malloc_trim` after them it is 1 MiB.

The coordinator aggregates any custom model by a clipped mean, so it needs neither the user's code nor PyTorch. The cost is
that custom models get no server momentum.

## The example

The first version had 8 experts, each a small MLP on the shared embedding. Measured in one process with plain weighted
means: 24 `skew` clinics, seed 1, 3,944 notes, one run each.

| Variant | Accuracy at round 10, 20 (%) | Experts trained in round 20, of 8 |
|---|---|---|
| Adam at 0.01 | 50.4, 51.9 | 4 |
| Adam at 0.004 | 46.7, 50.2 | 4 |
| Adam at 0.01, a quarter of the terms dropped | 48.8, 49.4 | 4 |
| Adam at 0.01, balancing loss (kept) | 52.5, 50.2 | 8 |

Accuracy stalls by round 12, which looked like overfitting, but dropping terms did not help. The balancing loss does not
change accuracy either; it stays because it keeps the gate from collapsing and shows `compute_loss`.

The real cluster refused that version: 79% of its bytes were shared, which does not fit in the coordinator's allowance.
With 16 experts that each have their own embedding, the shared parts are 6%. In one process it scores 51.2% at round 20
(49.2% with Adam at 0.004, 48.7% with dropout, 40.6% with SGD at 0.1). On 24 real processes, with 4-bit deltas and a shared
sample limited by the allowance, it scores 47.8%.

The first round on 12 processes took 9.2 s, against about 1 s for the others, because creating the first optimiser imports
much of PyTorch in every clinic. `TorchModel` now creates one before the launcher forks, and the first round on 24
processes takes 2.5 s, no longer than the others.

## Frozen tensors, buffers and routing

Four faults came from treating every tensor alike.

| Fault | Chosen | Rejected, and why |
|---|---|---|
| A frozen 8 MB backbone sent an all-zero delta through the coordinator in every round, so `init` refused 8 clinics. | The frozen tensors are one more lineage, with only version 0. Repair and relays spread it like any initial weights. | Leaving them out of the updates alone still has every clinic download, hash and store the backbone each round. Reading them from a local checkpoint breaks clinics that have none. |
| int4 made BatchNorm variances negative: they share a block's scale with larger weight deltas. | An expert's buffers travel as float32. | Blocks of their own still fail where one channel's variance is a thousand times another's. Logarithms would be safe under any encoding, but change what the API and exports hold. |
| A constant mask with -inf had the delta -inf - -inf = NaN, so the coordinator dropped every shared update in silence. | Such buffers are frozen, and the clinic checks its own update. | |
| Dropout before the gate made training read experts that were never loaded, as zeros. | A `TorchFunctionMode` loads an expert when an operation first takes one of its tensors. | Module hooks miss stacked tensors. Loading all experts costs 1.3 GB at full size. Repeating `route_inputs` in training mode draws other random numbers than `forward`. |

Exact buffers do not cover a stale contribution, whose delta was computed from a larger variance than the head's. A negative
`running_var` is therefore loaded as its magnitude, and the next round's delta corrects the version. Clamping it to zero, as
before, multiplies that channel by 1/sqrt(eps), about 300.

## Buffers in 0.4.0

| Kind of tensor | Handling |
|---|---|
| Any other buffer, such as a running variance | Contributes half of its local change, so that a merge cannot overshoot. A late contribution changes no buffer. In two rounds of three, a shared `running_var` delta is clipped so that the 16-bit sum keeps its small elements. An expert's buffers travel as float32 under every encoding, except in a network of the first 0.1.0 release. |
