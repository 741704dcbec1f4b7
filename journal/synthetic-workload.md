# The benchmark workload

**Problem.** The speed benchmarks need 8 dense, incompressible deltas of up to 20 MB from every clinic in every round, with
many clinics on each machine. Generating them must not be what is measured, and must not hold memory.

| Option | Per 20 MB delta | Verdict |
|---|---|---|
| `Generator.standard_normal` | 66 ms | Too slow for 8 deltas from each of 20 clinics on a machine, and not stable across NumPy releases, which initial weights must be |
| Slices of a resident pool | not built | 20 MB or more per process |
| Scaled copies of one row | not built | Block scaling cancels the factor, so the quantised rows repeat and compress |
| One random vector, shifted by one element per row, plus a second | 2.3 ms | Chosen |

Times are the median of 15, measured on one core of a shared 32-vCPU AMD EPYC VM. The chosen form needs about 9,400 random
numbers from BLAKE3 and one addition per element, so it is also bit-reproducible and serves for the initial weights. After
4-bit quantisation LZMA shrinks it to 0.861 of its size, against 0.864 for Gaussian noise. It is incompressible only to a
general-purpose compressor: a codec built for this structure would defeat it.

Popularity is sampled without replacement from Zipf weights. The share of 10,000 clinics that contribute to expert 0 was
65%, 70%, 74% and 78% for exponents 0.7, 0.75, 0.8 and 0.85. The first guess was 0.8; 0.75 gives the 700 of 1,000 that the
design is sized for.
