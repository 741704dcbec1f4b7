# The neural model's hidden layer in integers

**Problem.** In a profile of 12 clinics on 95447e04, about 35% of a clinic's samples were products with the 12,813 x 384 hidden layer: in the personal fit, the
precomputation, signatures and scoring. Each use converted the 8-bit initial codes to floats again.

## Roofline

A note and an expert take 9.8 million operations. One core of this AMD EPYC did 120 GFLOPS in `float32` (80 us), and 17 us with VNNI's 8-bit products. Adding the trained change, the ReLU
and the output layer are four passes over 51 kB. A clinic's fit has 550 notes and two experts for each, so its limit is 90 ms in floats and about 27 ms in integers (calculated).

## Options

| Option | Result |
|---|---|
| Freeze the hidden layer, and cache each note's 2,304 features | Not built. The fit would be free, but 98% of an expert would never be trained. |
| Cache each note's product with the initial codes, as `int16` | Built last, and dropped. It took 28 MB, and a fit took 55 ms against 54: reading the cache costs as much as VNNI's product. It would save about 40 ms without VNNI (calculated). |
| onnxruntime's integer product, with the codes as an input | Built first. It needs no state, but repacks 5 MB for each expert: 0.7 ms even for one note, and a fit reads 50 experts. |
| **The same with the codes as a prepacked constant** | Chosen. The experts' matrices are shifted views of one sequence, so with rows that overlap by 64 codes one matrix serves all, and the input is shifted instead. It costs 17% more operations. |

An input is rounded to 7 bits, because 8 would saturate the 16-bit sums of a processor without VNNI. That error of 1.5% applies to training notes only, whose inputs are rounded
once, so dense and factored weights still agree. A prediction uses three digits, and equals the `float32` result to 1e-6.

After 20 simulated rounds with 3 MB experts, BANKING77 scored 93.08% both before and after, and held-out wordings 57.1% and 57.3% (one seed).

| CPU ms, best of 4 to 9 on a busy machine | Before | After |
|---|---|---|
| One note, exact: general; routed expert | 1.1; 1.2 | 0.36; 0.21 |
| 10 training notes, routed | 3.6 | 0.48 |
| 550 training notes: general; routed | 100; 92 | 29; 26 |
| 96 notes, exact: general; routed | 13.6; 13.6 | 13.5; 10.7 |
| The general expert's step on 192 notes: activations; deltas | 28; 17 | 12; 10 |

On an idle processor with only AVX2, 550 training notes took 52 ms instead of 82, and one exact note 0.47 instead of 1.7. **A cost:** 96 exact notes took 22 ms instead of 17.

The deltas gain because the hidden gradient and its line search now share one small tensor of derivatives. Activations are no longer precomputed between rounds, which took up to 40 MB
and ran twice. **Wrong guess:** that the product was all. `numpy.maximum` of floats and a scalar took a third as long as the integer product; on the same bits as integers it is three times as fast.

## The cache after all

The machines of the large runs often lack VNNI, and there the products with the initial codes were over half of a fit. The `int16` cache is therefore back, in at most 32 MB. Only the precomputation between rounds fills it, so a
miss costs nothing more than before, and a release's fit, which has a new trainer, never reads it. With AVX2 and 297 notes, the fit took 40 instead of 79 CPU-ms, and the general expert's step 26 instead of 37.
While the gate still moves, in a network's first 12 rounds, each shared update changes the inputs, and only the training gains. A large hospital's fit reads more notes than the cache holds.
