# Compiled kernels for BERT's layers

**Problem.** At 1,000 clinics, a `transformer` prediction took 28 ms in the median against a limit of 40, and training 0.8 CPU-s. The machines often have only AVX2. About half of both was not matrix
products, but Hugging Face's modules, PyTorch's dispatch, oneDNN's kernel generation and padding. The products were near the limit of `float32`, and stored releases must keep their answers, which excludes 8-bit weights.

## The limit

Calculated. A note of 30 tokens takes 320 million multiplications in six layers, and as many to train three. With AVX2, a cycle does 16 of them in `float32`, and 32 with `vpmaddwd` on 16-bit integers.
At 3.3 GHz that is 6 or 3 ms, on a core whose other hardware thread is idle.

Each row of the inputs and of a matrix is scaled to a norm of 46,000. By the Cauchy-Schwarz inequality no 32-bit sum can then overflow, and the relative error is 1.2e-4 to 2.5e-4, like that of `float16`.
The sums are exact, so a note's features are the same bits in any batch. Against 0.5.0, 250 real notes changed no label, and no probability by over 0.0004.

## Each change

CPU-ms of a hospital with 480 NEISS notes, on a busy Zen 5 whose CPUID hid AVX-512, with the caches flushed before each call. Runs vary by a quarter with the machine's load. The fit includes opening 64 packages.

| | One note: median; p99 | General expert | Four routed ones | Fit |
|---|---|---|---|---|
| 0.5.0 | 17.0; 32 | 571 | 353 | 200 |
| One C call for all layers, without padding or autograd, and Adam in NumPy | 9.9; 18 | 293 | 175 | 101 |
| The inner loop fully unrolled | 8.6; 17 | 243 | 130 | 83 |
| Gradients through 8-bit matrices, as in [the neural encoder](neural-kernels.md) | 7.3; 14 | 188 | 109 | 90 |

The last row's predictions differ only by noise. Opening a package without decoding its matrices then took the fit from about 80 to 60 ms. Three alternating runs:

| | One note: median; p99 | First after a new version | General expert | Routed | Fit | Precomputation |
|---|---|---|---|---|---|---|
| 0.5.0 | 12.9 to 19.1; 26 to 36 | 17 to 23 | 479 to 616 | 291 to 387 | 161 to 220 | 1,410 to 1,690 |
| c6b07463 | 8.2 to 9.2; 16 to 19 | 12 | 206 to 223 | 110 to 129 | 59 to 71 | 750 to 770 |

With dense experts, as in an export, each request packs its routed expert's matrices. A note then took 20 ms against 25, with AVX-512 in both.

- **Wrong guess:** that intrinsics in an unrolled tile keep their sums in registers. GCC 12 spilled all of them around the loop: 6.2 ms a note with two iterations unrolled, 5.2 with four and 4.7 with all 16. Four, five or six rows a tile made no difference.
- **8-bit gradients** differ from exact ones by under 3%. Adam's first step keeps only their signs, so a contribution differs by 12 to 20%, against 1 to 4% with 16 bits. The masks' random scaling changes it by 58%.
- **A new version** is rounded and packed in 7 ms, with its factors added on the way, and keeps 21 MB instead of 53 to 63 (calculated). The transposed matrices are packed between rounds.
- **The prediction process** is now the transformer's default too, forked after the encoder is loaded. The tokenizer had started a thread for each core, which would have prevented the fork.
- **Training has the event loop's priority,** as with the other shipped models, because a hospital that holds others' uploads was often the last author. That was not measured by itself.

| `benchmarks.real_notes` on the NEISS diagnoses, seed 0 | Accuracy | Smallest quarter | Macro-F1 | Loss | CPU-s, with AVX-512 |
|---|---|---|---|---|---|
| 0.5.0, in bfloat16 | 56.13 | 54.74 | 57.63 | 1.218 | 2,398 |
| 16 bits, before the unrolling | 56.00 | 54.79 | 57.68 | 1.217 | 1,082 |
| With 8-bit gradients | 56.17 | 55.05 | 57.78 | 1.218 | 837 |

At ad28a9e8, the dispositions scored 88.1 with an AUROC of 85.2, and BANKING77 92.6. The published figures are 88.2, 85.1 to 85.2, and 92.6. The simulator has no training budget.

Through the API during rounds (`benchmarks.predict --single-notes --one-core`, one run each, on cores shared with other jobs), the median fell from 23 to 25 ms to 11 to 12, and the p99 from 62 to 76 ms to 42. That still **misses** 40.

## The costs

- [An earlier attempt](prediction-isolation.md#cpu-priority-in-050) to compute BERT's layers directly was rejected as a second implementation, for a gain of a quarter. This one gains a factor of two to three. Every start compares it with Hugging Face's model (BERT-base and DistilRoBERTa differed by up to 0.001),
  and the tests compare its gradients with PyTorch's. Other architectures and processors still run Hugging Face's modules.
- The installation needs a C compiler. Without one it still succeeds, for a coordinator or the built-in model, and an encoder that needs the kernels refuses to start. Falling back silently would halve its speed.
- An export adds a routed expert's change before the rounding, and a clinic after it, so their probabilities differ by the rounding error. One test's tolerance rose from 1e-5 to 1e-4 for that.

## What remains

Of 8.6 ms, the kernels take 4.0, reading the text 1.3, and the tokenizer, the embeddings, the routed factors, the kernels' arguments and the heads 0.4 to 0.8 each. The p99 is a long note, or one that is encoded again for an uncertain negation.
In training, the kernels take about four fifths. Only fewer notes, or 8 bits in the forward pass, would cut much more.
