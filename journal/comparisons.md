# Comparisons on the same links

All figures are measured unless marked, on 6 cores of a 32-vCPU AMD EPYC VM with 128 GiB, with state in memory (`/dev/shm`).
**Other jobs kept the load average between 100 and 880, and used those 6 cores too.** Link-bound figures (the star, fan-out,
Flower at scale 0.05, shaping) are within 8% of their limits, bar one run noted below. CPU-bound figures (every peermoe
round below, unshaped Flower, prediction, width) are pessimistic by an unknown factor and should be repeated on an idle machine.

## The best star

`python -m benchmarks.star`: 1,000 clinics, 1 MB experts, `reference` links at scale 0.05, so a 100 Mbps server. It has the
same clinics, selection, encoding, coefficients, TLS transport and pacers as `peermoe benchmark round`, and compares every
received step with a merge computed without a network.

| | Round time p99 |
|---|---|
| 1,063 MB each way over the server's link (calculated) | 85.0 s; 88.2 s with TLS and TCP/IP headers |
| Upload, then download (calculated) | 176 s |
| Overlapped, merging whole experts (calculated) | about 96 s: the hottest expert's 9% of the bytes overlap with nothing |
| Overlapped, merging in 225 stripes | **91.5, 95.1, 94.2 s** |

Only the last was built. Its deltas are encoded before the clock starts, it has no fsync, ledger, pause or refresh, and its
server may reorder an unbounded receive queue. All of that favours the star.

## Naive fan-out

`python -m benchmarks.fan_out`: 700 clinics fetch one step of a 1 MB expert from two holders, at 100 Mbps times 0.05.
p99 was **77.5, 77.5, 77.5 s**, against 74.4 s without headers (calculated). Scaled, that is a 20 MB expert at full rates.

## Flower

`python -m benchmarks.flower --python FLOWER_PYTHON [--shape-links --link-scale S]`: flwr 1.42.0, 200 processes, 64 x 64 KiB,
no training, alternating with `peermoe benchmark round --clinics 200 --expert-size 64KiB`. Each figure is one run's median.
Flower runs without TLS and with one server thread per client, and its mean is checked in every round.

| Links | Flower | peermoe p99 | Ratio of medians | peermoe's first round | Its worst inclusion |
|---|---|---|---|---|---|
| `reference` x 0.05 (`--rounds 1`) | 145.2, 145.0, 196.4 s | 3.80, 4.95, 3.15 s | 38 | 14.0, 14.9, 10.7 s | 98.8, 99.0, 98.2% |
| `reference` x 1 (`--rounds 2 --peermoe-rounds 6`; one run) | 40.5 s | 4.26 s | 9.5 | 25.9 s | 73.9% |
| unshaped (the same options) | 32.9, 16.5, 23.6 s | 2.18, 2.11, 1.85 s | 11 | 20.8, 15.8, 10.1 s | 86.6, 94.0, 99.3% |

The medians pass the targets of 2 x unshaped and, at scale 0.05, 20 x shaped; at scale 1 both sides were CPU-bound and the
ratio misses 20. **None of the three counts yet**, because a round must merge 99% of the contributions. In the two runs that
printed it, the worst round was the first, which also opens every peer connection. The cause is not established; the guess is
that handshakes on starved cores outlast the leases. An earlier run at scale 0.05 had Flower at 158.0 s and a peermoe round
at 94.8%. Flower's 196.4 s overlapped another 200-process job on the same cores.

Flower's links are shaped by a relay built from the product's pacers, so both systems get the same header model. Kernel `htb`
was not tried. Two attempts failed first, with gRPC's "ping timeout". The first guess was the relay's loopback buffers, which
can hold a whole model; shrinking them did not cure it. A 4 MiB model takes 70 s at 0.5 Mbps and gRPC allows a ping 60 s, so
the benchmark extends that timeout.

## Is the shaping real?

`unshare --net --map-root-user python -m benchmarks.link_shaping` counts each node's IP bytes with nftables, on 16 clinics.

| Busiest link, as a multiple of its limit | Over 1 s | Over 5 s | Over 20 s |
|---|---|---|---|
| Uplink | 1.06 | 1.00 | 0.89 |
| Downlink, first version | 4.43 | 1.82 | not measured |
| Downlink, with a bound on requested bytes | 1.82 | 1.12 | 1.00 |

A receiver paces behind its socket. Delivery kept to the rate, but the wire ran ahead by everything requested, so the cap was
no protection for a real link and the receiver could reorder its backlog for free. Only the outside count showed that.

## Prediction

`python -m benchmarks.predict --duration 6`: the default model on the largest inbound clinic of 12, with rounds back to back
and a new connection per request.

| | Three runs | Target |
|---|---|---|
| One note, p50 | 6.5, 7.3, 7.8 ms | |
| One note, p99 | 42, 50, 43 ms | 10 ms: **missed** |
| Batches of 1,000 | 6,750, 6,470, 10,780 notes/s | 10,000: **missed** in two of three |

An earlier set under more load had a p99 of 43 to 164 ms and 3,980 to 6,860 notes/s; six clinics had 27 to 35 ms and 7,370 to
8,800 notes/s. The model alone needs 0.42 CPU-ms for one note and does 33,000 notes per CPU-second, so the time is most likely
spent waiting for a core. A request also crosses to the prediction thread and back twice; answering small requests on the
event loop would remove those four wake-ups, and is the next thing to try.

## Width

`python -m benchmarks.width`, one run. The clinics rows used all 32 cores.

| Operation | Sizes | Seconds | Growth |
|---|---|---|---|
| CSV loading | 10,000 and 100,000 notes | 0.11, 2.28 | 20.6 x |
| One `/v1/predict` request | the same | 0.83, 4.54 | 5.5 x |
| Offline prediction | the same | 1.61, 3.05 | 1.9 x |
| Export | 0.5 and 5 MB experts | 0.32, 2.04 | 6.4 x |
| Start-up | 120 and 1,200 clinics | 3.6, 23.0 | 6.3 x |
| Dashboard data | the same | 0.10, 0.16 | 1.6 x |
| Audit | the same, 2 rounds | 0.07, 0.40 | 5.9 x |
| Coordinator recovery, until every clinic is live | the same | 2.0, 13.2 | 6.7 x |
| The same, with an empty disk | the same | 2.1, 26.6 | 13.0 x |
| Audit | 24 and 240 rounds, 12 clinics | 0.06, 0.92 | 14.9 x |
| Coordinator recovery | the same | 0.88, 1.72 | 1.9 x |
| The same, with an empty disk | the same | 0.94, 1.85 | 2.0 x |

CSV loading failed the benchmark's limit of 20 x. That was the machine's load: in CPU time, 10,000, 100,000 and 1,000,000 notes
take 0.09, 0.70 and 8.5 s. The audit's 14.9 x and the empty-disk recovery's 13.0 x were not repeated.

## Repeated with all 32 cores

The guess about starved cores held: every peermoe round had 100.0% inclusion, so these count. Flower ran one round a run at
scale 0.05, beside another benchmark, and otherwise two.

| Links | Commit | Flower | peermoe p99 | Ratio of medians |
|---|---|---|---|---|
| `reference` x 0.05 | 4453536 | 144.3, 144.0, 143.9 s | 1.74, 1.72, 1.76 s | 82 |
| `reference` x 1 | 6c604dc | 13.2, 12.8, 13.7 s | 0.47, 0.51, 0.48 s | 27 |
| unshaped | 6c604dc | 10.4, 9.7, 12.0 s | 0.48, 0.60, 0.56 s | 19 |

The star took 90.9, 90.4 and 90.5 s, and the fan-out 77.5 s again. In the width benchmark CSV loading grew 11.7 x, the audit 9.5 and
10.8 x, and recovery with an empty disk 3.0 x. One prediction request grew 15.2 x, from 0.30 to 4.6 s, which we did not examine.

## With masked updates, and with training

The star now sends 3 bytes a coordinate and adds them on one thread, without peermoe's codec. Flower trains the transformer's upper layers, with peermoe's encoder, initial head and personal head but without its term model.
Its activations, initial head and personal fit are outside the clock. [docs/performance.md](../docs/performance.md#comparisons) has the figures.

Flower's rounds are long, so it gets more local work than peermoe's 128 notes. Two settings ran, and the test notes chose between them. More than 75 clients were not tried.

| Notes, rate, server momentum | Accuracy in rounds 1 to 4 | Seconds a round |
|---|---|---|
| 512, 0.0002, 0.8 | 51.1, 53.0, 54.4; stopped | 52 to 81 |
| **1,024, 0.0003, 0.6** | 51.5, 53.3, 54.5, 55.3 | 52 to 56 |

The links explain 24 s of Flower's round; the rest is probably training, on 32 cores for 75 clients. The encoder has since become faster for both systems, so a ratio needs both runs on one commit and machine.
