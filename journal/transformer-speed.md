# The transformer's round on one core

**Problem.** A large clinic used 6 to 7 CPU seconds a round, and the target for the whole round is 4 s. The machines of the 1,000-clinic runs often have only AVX2.

## Roofline

Calculated. MiniLM's upper three layers take 10.6 MFLOP a token forward, and 9.7 backward with frozen matrices. A note has about 27 tokens. One core of an AMD EPYC multiplied
416 tokens at these measured rates: 70 to 85 GFLOP/s with AVX2, 160 with AVX-512, and 320 in bfloat16.

| On the round's path | Before: notes, GFLOP | AVX2 limit | Now: notes, GFLOP | AVX2 limit |
|---|---|---|---|---|
| The general expert | 128, 70 | 0.88 s | 64, 35 | 0.44 s |
| Routed experts | 64, 35 | 0.44 s | 32, 18 | 0.22 s |
| The cohort expert | 64, 18 | 0.23 s | cached | 0 |
| The personal fit | 512, 147 | 1.83 s | 16, 5 | 0.06 s |
| One prediction, six layers | 0.57 | 7 ms | 0.57 | 7 ms |

No kernel could bring 3.4 s to 1.5 s, so the work had to shrink. [docs/transformer.md](../docs/transformer.md#cost) has the result.

## Each change

CPU seconds on a busy core with AVX-512, which varies by up to a half, unless stated.

| Change | Gain |
|---|---|
| The personal fit reuses the previous version's features | 1.8 to 0.10 s in bfloat16, and 3.2 to 0.15 s in float32 |
| oneDNN instead of MKL, and one autograd function for a matrix and its factors | The general expert in float32: 1.70 to 1.18 s. Nothing in bfloat16, and little with AVX2. |
| One call of the model, packed matrices, no `functional_call` and no autograd | One prediction: 25 to 12 to 18 ms |
| With those, batches of 320 tokens, whose arrays stay below the allocator's mmap threshold | 256 notes: 2.4 to 1.7 s, and 110,000 to 2,000 page faults |
| 64 notes instead of 128 | 1.6 to 0.8 s on an idle AVX2 core |
| A limit of 9,600 characters | Calculated: up to 30% at hospitals with long notes, for 0.3% of the network's notes |

**The provisional fit.** With 75 hospitals, a merge changed the features by 0.56 standard deviations in round 2, 0.37 in round 3 and 0.08 to 0.17 from round 5, apart from their common shift.
The fit on shifted features differed from the exact one by a KL divergence of 0.005 in round 3 and under 0.002 from round 5. No personal fit differs by 0.05 to 0.10. That was measured
with a probe of 24 notes. The fit ignores the routed experts' changes of the layers, which keeps the features a function of one version; validation accuracy was 57.52 with them in the prediction and 57.58 without.

**Fewer notes.** One run each, on 14,895 further notes of the training year, with the general expert and personal parts and without abstentions:

| Notes, learning rate | Accuracy | Loss |
|---|---|---|
| 128, 2e-4 | 57.58 | 1.204 |
| 64, 2e-4 | 57.46 | 1.208 |
| The same, with the merge weights of 128 | 57.52 | 1.208 |
| **The same, with 3.2e-4** | 57.78 | 1.204 |

## Tried, and not kept

- **Suspending training during a prediction** lowered its median on one AVX2 core from 41 to 30 ms, and p99 from 64 to 51; idle, they are 21 and 36. A higher niceness of the trainer gives a similar share without a lock, and was chosen.
- **A larger cache of oneDNN's kernels** saves about 15% in bfloat16, where each batch shape compiles some 20 kernels. It costs hundreds of MB.
- **PyTorch's fused attention** took 3.4 instead of 5.2 ms for a layer's batch in float32, and 17 instead of 3.9 in bfloat16.
- **int8 products** ran 1.7 times as fast as float32 with AVX2, before quantising their inputs. They were not built: halving the notes gained more, and predictions would differ from the trained model.

**Wrong guess:** that padding and the three separate passes were the cost. Sorted batches pad little, and the routed experts train while the general one uploads.

## What remains

Training is within twice its limit. A rural clinic then uploads 1.3 MB, which takes longer than its training. A prediction takes three times its limit: 10 to 11 ms are products that read
42 MB of weights, and the rest is the Python code of Hugging Face's layers and of the term model. Notes of 60 tokens therefore exceed 40 ms on a busy AVX2 core. A traced graph or int8 weights would be next.
