# Isolating prediction

**Problem.** One 32 MiB request delayed a single note by 14 s, because batches were bounded by their count of notes and shared one thread with
it. Calls that had been quick before ran on the event loop, judged by their CPU time, so a model that slept blocked the node.
The targets are a p99 of 10 ms on the busiest holder, 50 ms beside maximum-size requests, and 10,000 notes/s in batches.

**Changes.** Model code never runs on the node's event loop. Batches are bounded by characters, and large requests have a thread apart from
small ones. That left the node's loop: a request needs about eight of its iterations, and on the busiest holder one iteration took
up to 12 ms of CPU (p99, on a loaded machine). The API therefore has its own loop and thread.

`python -m benchmarks.predict --duration 4 --runs 1`, 12 clinics in back-to-back rounds, on an otherwise idle 32-core AMD EPYC. Each cell has
the range of three alternating runs.

| | Threads only | With the API's own loop | And a GIL switch interval of 0.15 ms, not 0.5 |
|---|---|---|---|
| Busiest holder, p50 | 3.8 to 4.3 ms | 6.7 to 8.6 ms | 7.8 to 10.0 ms |
| Busiest holder, p99 | 52 to 58 ms | 28 to 33 ms | 27 to 35 ms |
| The same beside 32 MiB requests | 96 to 143 ms | 43 to 51 ms | 42 to 57 ms |
| The same in batches, notes/s | 5,700 to 7,100 | 5,400 to 6,500 | 5,100 to 6,600 |
| Outbound-only, p99 | 10.1 to 12.5 ms | 11.4 to 12.6 ms | 11.9 to 13.7 ms |
| The same beside 32 MiB requests | 36 to 50 ms | 23 to 30 ms | 31 to 39 ms |
| The same in batches, notes/s | 14,400 to 15,400 | 14,700 to 16,300 | 13,100 to 15,100 |

The own loop halves the tail and raises the median. Before, a request that met a burst waited once, and the rest ran in the
gaps; now every request in a burst shares the GIL with it. The shorter switch interval gained nothing, and was dropped.

**Inline on the API's loop.** The small built-in model never waits, so its small requests skip the hand-off to a thread. Single notes, with `--duration 5`:

| p99 | Thread | Inline (chosen) | Thread, switch interval 1.5 ms | Inline, 1.5 ms |
|---|---|---|---|---|
| Busiest holder | 26 to 28 ms | 21 to 23 ms | 25 to 27 ms | 20 to 23 ms |
| Outbound-only | 10.9 to 12.0 ms | 8.9 to 9.9 ms | 10.5 to 11.8 ms | 6.8 to 8.5 ms |

The interval stays at 0.5 ms, because the node's loop waits that long behind training after every system call, and the effect on rounds is not measured.

**The miss.** The holder misses 10 ms and 10,000 notes/s. The first release had 19 to 33 ms there, and at least 10,200 notes/s; a note now also
passes the vocabulary and the abstention test, and the holder also relays every step. One note takes 1.2 ms of CPU and a batch 43 us a note, so the rest is the wait for the GIL.

**Tried without a result.** Blocking the loop for up to 8 ms while a thread predicts was compared only on a saturated
machine, where every variant had a p99 of 40 to 100 ms.

**Next.** A second process for the API and the model, reading the weights from shared memory. It needs the personal parts copied after every round, a
second encoder for the neural model, and memory that 1,000 clinics on one machine would have to pay only once they are asked to predict.
