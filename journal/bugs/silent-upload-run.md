# One upload benchmark printed nothing

**Found by.** A model, in [a benchmark of the transport](../transport.md#false-stalls-in-the-first-burst).

**Symptom.** One of 42 runs on a 3 Mbps uplink printed nothing within its 30 s.

**Cause.** Unknown. The benchmark prints only after its uploads, so a slow start on a busy machine looks the same as a hang.

**Not reproduced.** All 60 runs of `timeout 30 python -m benchmarks.links upload --mbps 3 25 --runs 1` finished, on three loaded cores.
The slowest upload took 11.4 s. Nothing was changed, and there is no test.
