# Compiled kernels for the neural encoder

**Problem.** On Zen 3 machines, a first `neural` prediction took 18 ms in the median, and many clinics never met the 20 ms that "served" needs. With AVX2, ONNX Runtime's pass through the encoder was half of a prediction.

## The limit

Calculated. Its 8-bit product takes two multiplying instructions for 32 products, one of which only widens the sums. That is no faster than [16-bit operands](transformer-kernels.md).
The default encoder's codes are at most 64, so the kernels instead add 32 products in a 16-bit lane, and widen once. A row's scale bounds each lane's norm, so by the Cauchy-Schwarz inequality no final sum overflows.
With ONNX Runtime's scales, that bound held for nearly all chunks of 64 inputs, and failed for 5 to 70% of those of 128.

| CPU-ms for a note of 26 tokens; caches flushed, alternating calls on a busy Zen 5 | AVX2 | AVX-512 VNNI |
|---|---|---|
| ONNX Runtime | 5.1 | 3.1 |
| The kernels, before their inner loop was unrolled, against 5.6 and 3.7 | 4.4 | 2.9 |
| **The kernels** | 3.2 | 2.0 |

## Why only new networks

**Wrong guess:** that the same graph in another runtime gives the same embedding. A difference in the last bit flips one 8-bit rounding, which flips more in each layer. A NumPy copy of the graph differed by about 0.1 of the
unit vector for over a tenth of 60 notes. ONNX Runtime does that to itself: between AVX2 and AVX-512, under a tenth of the notes differed, by up to 0.11.

Stored releases must keep their answers, so the option `encoder_kernels` is true only in a new network. That freed the arithmetic: each token has its own scale, and the median distance from the `float32` encoder is 0.107 instead of 0.148.
Between the two instruction sets, 41% of the notes differed at first. They now add in the same order, and agree bit for bit.

| Simulated, 100 clinics, seed 103; percent at the clinics, and exported | ONNX Runtime | The kernels |
|---|---|---|
| `first/wordings`, 30 rounds, 1 MB | 65.1; 65.3 | 65.0; 65.1 |
| `second/wordings`, the same | 61.8; 61.8 | 61.8; 61.8 |
| `first/conflict`, the same | 76.4; 65.7 | 76.5; 65.4 |
| BANKING77, 20 rounds, 2 MB | 92.9; 90.4 | 92.9; 90.7 |

## The rest of a prediction

CPU-ms with AVX2, measured like the above.

| Change | Gain |
|---|---|
| A request's product with the initial codes in one 16-bit pass, instead of three 7-bit digits in ONNX Runtime | About 0.6 of 1.1 (estimated from whole predictions) |
| A basis keeps its matrix | 0.25 under a profiler. It takes up to 15 MB in each process. |
| After a switch, the child loads the shared parts, the general expert and the personal parts at once | Not measured by itself. A first prediction took 2 to 4 ms longer than later ones. |
| The clinic's other work has a niceness of 8 instead of 5 | See below |

In a model of the request's path on one core, beside two busy threads, 9 ms of work took a median of 12.4 ms at a niceness of 5 and 9.7 at 10. The cost is that requests which saturate the core leave the round a seventh of it, not a quarter.
The built-in model keeps 5, because many clinics on one machine already have up to 9 more, and the scale ends at 19.

**Tried without a gain,** in that model: answering on the event loop instead of a thread (12.7 ms), and shorter scheduler slices through `sched_setattr` (13.6 ms). **Not built:** loading every changed expert ahead, which would
cost each clinic 30 ms a round to save a request 0.6 ms.

## What remains

Three runs of each, side by side, with AVX2 and flushed caches, for a clinic with 297 notes. The last row includes [the cache of products](integer-products.md#the-cache-after-all) and a faster reading of notes.

| CPU-ms | One note: median; p99 | First after a new version | Training | Fit |
|---|---|---|---|---|
| 0.4.0 | 7.5 to 9.6; 10 to 13 | 9 to 11 | 59 to 83 | 72 to 97 |
| 0.5.0 | 8.8 to 11.9; 12 to 16 | 10 to 14 | 60 to 80 | 75 to 103 |
| c6b07463 | 6.0 to 7.3; 9 to 11 | 7 to 9 | 39 to 46 | 34 to 45 |

Through HTTP with a new connection each, a paused clinic's child took 10.7 to 11.8 CPU-ms a note, against 14.1 to 15.5 in 0.5.0. With a kept connection it took 9.5, of which 1.5 on its event loop.
The kernels are now 27% of that. The interpreter and NumPy's dispatch are 58%, spread over some 1,700 calls with cold caches, none of which stands out. The aim of 5 ms would need the reading of a note in native code too.
On a machine that loses half of its time to the hypervisor, a p99 of 20 ms remains out of reach.
