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

## A second process

**Designs.** Only the chosen one was built.

| Design | Verdict |
|---|---|
| HTTP in the clinic, the model in a child | Each system call of a request would still wait for the GIL. |
| The child pulls weights when it lacks them | The first request after each merge would wait for the clinic's GIL, and that is over 1% of them. |
| The child owns the listeners, and the clinic writes each version to shared memory as it serves it | Chosen. The clinic keeps its own path, for the start, for a crash, and for every wait or refusal. |

A slot is marked pending before the clinic switches a version, and written after. Writing it only before, or only after, would let one process answer with a
version that the other then contradicts. The child is forked before the clinic has a thread, and sleeps: it answers about 0.1 s after the first request, and
a new interpreter, which replaces a crashed one, after 0.8 s (loaded machine). SIGSTOP reaches no child, so the child reads its parent's state before each answer.

Three alternating runs of `python -m benchmarks.predict --runs 1`, with `--no-prediction-process` and `--prediction-process`, on a 32-core AMD EPYC. Three
clusters ran at once on disjoint cores. The notes are now those of 200 clinics, so the figures do not compare with those above.

| Built-in model, 12 clinics on 13 cores, 6 s a case | Threads | Process |
|---|---|---|
| Busiest holder, p99 | 15.2 to 16.4 ms | 6.6 to 8.0 ms |
| The same beside 32 MiB requests | 23 to 28 ms | 10 to 12 ms |
| The same in batches, notes/s | 5,800 to 6,400 | 12,000 to 13,300 |
| Rounds that ended during its single notes | 3 to 4 | 12 |
| Its anonymous and shared memory | 90 to 98 MB | 125 to 145 MB |
| Outbound-only, p99 | 8.4 to 8.6 ms | 5.9 to 6.1 ms |
| The same in batches, notes/s | 8,900 to 10,300 | 11,500 to 12,600 |

The row of rounds was a surprise: with threads, a stream of predictions at one holder made the whole network three times slower.

| Neural at 20 MB, 8 clinics on 10 cores, 7 s a case | Threads | Process |
|---|---|---|
| Busiest holder, p50; p99 | 47 to 65; 139 to 158 ms | 30 to 35; 41 to 113 ms |
| Its memory | 354 to 404 MB | 426 to 503 MB |
| Outbound-only, p50; p99 | 30 to 34; 47 to 55 ms | 28 to 34; 46 to 48 ms |
| The same on one core (no round ended in these cases) | 28 to 31; 43 to 47 ms | 29 to 32; 67 to 72 ms |

The process was at first the default only for the built-in model. For the neural one it helps only holders, and in a large network those already take up to 500 of their
600 MB. Its worse tail on one core is probably the child's start, which loads the encoder during the measurement.

## Fairness between requests

Sixty neural notes shared the bulk thread, and waited for a whole batch of about 1,000: 13 times their own time. Smaller batches would generate every expert's weights
more often, and batches sized by time would make the last bits of an answer depend on the load. So each fourfold range of sizes has a thread: 0.40 s alone, 0.30 s beside
10,000 notes. A chunked body now takes the lock for large requests once it passes 2 MiB: 16 bodies of 30 MB add 121 MB, against 79 MB with a `Content-Length`.

## The path's CPU time

Measured on a saturated machine, three runs each. The built-in model's answers stayed byte for byte the same on 31,000 synthetic notes.

| Change | Case | Before | After |
|---|---|---|---|
| One gather for all labels, emergency terms' frequencies cached, no `np.isin` | One note | 1.2 to 1.9 ms | 1.0 to 1.5 ms |
| | In batches, a note | 89 to 115 us | 79 to 94 us |
| Those, a bitmap before the spelling index, and a bound before `difflib` | Two new names in every note | 386 to 458 us | 294 to 339 us |
| | 10% misspelt words | 134 to 175 us | 129 to 139 us |
| Neural weights generated in blocks of 384 KiB, not 3 MiB | 60 notes with cached embeddings | 161 to 243 ms, 13,800 page faults | 108 and 149 ms, none |
| A package's long factor stays int8 | Opening a package of rank 93 | 5.3 to 6.9 ms | 1.0 to 1.5 ms |
| That, and the general expert's initial codes cached | One neural note | 19 to 26 ms | 22 to 28 ms: no gain, because of 1,400 page faults |
| Then a trim threshold of 8 MiB, not 2 | One neural note | 26 to 28 ms | 19 to 21 ms |

A wrong guess: blocks of 1.5 MiB, to release the GIL less often, made a neural note 30 to 55% slower. Two of them exceeded the trim threshold, so every page faulted again.
A word that no cache has seen still costs about 100 us, so notes with new names or misspellings stay below 10,000 a second.

The last three neural changes together, in three alternating runs on an idle EPYC without AVX-512: 8 clinics on 10 cores, single notes for at least 8 s and one round.

| Busiest holder at 20 MB, p50; p99 | Before | After | Memory after |
|---|---|---|---|
| Threads | 38 to 41; 150 to 173 ms | 30 to 33; 58 to 181 ms | 313 to 356 MB |
| Threads on one core | 29 to 31; 48 to 95 ms | 21 to 25; 56 to 74 ms | 299 to 336 MB |
| Process | 29 to 35; 55 to 57 ms | 23 to 26; 35 to 47 ms | 443 to 478 MB |

**The miss.** No variant reaches a p99 of 30 ms, and an outbound-only clinic has 42 to 54 ms. The median is computation: the encoder, and two products with 5 million
generated weights. A cache of every expert's codes would take 320 MB.

**Left alone.** `peermoe.client` takes 0.5 ms of CPU a call. `peermoe predict` took 0.5 to 0.6 s for one note, and 4.1 s offline or 5.9 s through a clinic for 50,000.

**Many clinics on one machine.** Of 60 forked clinics each took 43 MB, 4 of them in its sleeping child, and 60 MB once all had predicted. After SIGKILL the port
was free as soon as the clinic had ended in four of five trials, and 13 ms later in the fifth.

## The neural model in the child

**The roofline** of one note, in ms of one idle core, or of CPU time with AVX-512. About 3 ms of small NumPy calls come on top.

| | With AVX-512 | Without, three runs |
|---|---|---|
| The encoder: 25 tokens, the median; 39, the p99 | 4.3; 7.2 | 4.7 to 8.9; 6.8 to 13.0 |
| Generating the routed expert's 5 million codes | 1.0 | 5.5 to 7.5 |
| Each of two products: `einsum`; conversion and BLAS | 2.0; 1.1 | 1.6 to 2.3; 1.0 to 1.5 |

The wrong guess was that the products dominate. BLAKE3's output is vectorised across blocks only with AVX-512, which the development machine has and the benchmark's lacks.

| Attempt | Its own effect |
|---|---|
| BLAS for one note's product | 11.9 -> 10.5 ms a note with AVX-512. In 400 notes no label changed, and no probability by over 3e-7. |
| That in blocks of 256 rows, not 1,024 | No faster, and with threads a holder's median rose from 29-33 to 44-48 ms. Dropped. |
| NumKong's int8 kernel, with the input in three bytes | 0.3 ms a product with AVX-512, and 1.0 against 1.2 with AVX2. Not worth a dependency of 46 MB. |
| The encoder without memory patterns, or without its arena | No gain. |
| The child as the default, forked after the encoder is loaded | The next table. It answers after 1 to 8 notes, not 13 to 25. |
| A version is hashed before its slot is pending; only the hidden layer's factors are decoded | Not measured by themselves. |
| In a new network, expert k's initial codes are the general expert's, shifted by k | Nothing is generated: 10.5 -> 9.4 ms a note with AVX-512. Training and merges skip it too. |

The shift kept the accuracy. With 30 clinics, 2 MB experts and 20 rounds of `conflict`, three seeds gave 66.3, 66.9 and 71.5%, against 64.7, 67.3 and 71.6%.

Three alternating runs without AVX-512, before the shifted codes, with 8 clinics on 10 cores and about 300 single notes each:

| Busiest holder | p50, ms | p99, ms | Memory, MB |
|---|---|---|---|
| Before: threads, the default | 29 to 33 | 52, 164, 161 | 312 to 359 |
| Before: the child | 26 to 27 | 42, 54, 41 | 465 to 478 |
| **After: the child, the default** | 22 to 26 | 46, 39, 36 | 365 to 384 |
| On one core, before; after | 19 to 23; 21 to 26 | 58, 68, 41; 71, 47 and a timeout | 330 to 348; 352 to 404 |

An outbound-only clinic's p99 stayed at 47 to 58 ms, which includes the child's start. The shared memory grows with the packages, to about 70 MB (calculated).

The first three runs with the shifted codes lost half of their CPU time to the host, and timed out before the holder; an outbound-only clinic on one core had a p99 of 81 to 94 ms there.
Three later runs of 4487a61 alternated with 0830e3b, on 32 cores, with 300 to 700 notes and only one or two rounds in each case:

| | p50, ms | p99, ms | Memory, MB |
|---|---|---|---|
| Holder, before | 28, 26, 27 | 55, 53, 124 | 316, 312, 362 |
| Holder, after | 15, 14, 16 | 22, 21, **41** | 420, 442, 389 |
| Outbound-only, before | 26, 24, 21 | 50, 38, 37 | 169, 176, 171 |
| Outbound-only, after | 15, 14, 15 | 23, 27, 21 | 215, 219, 217 |

In the miss, the main process answered 53 of 589 notes, against 1 or 2 in the other runs.

## Queues and the child process in 0.4.0

One request uses one bundle. Requests are queued by size, so a small one never waits for a large one. A note counts as its
characters plus 64. [performance.md](../docs/performance.md) has the latencies.

| Size of the request | Runs on |
|---|---|
| Up to 8,192 | The API's event loop if the model is the built-in one and is small; otherwise one of three threads |
| Up to 32,768; up to 131,072 | One thread each |
| Larger | One thread, on which the requests alternate batch by batch |

Bodies above 2 MiB, chunked ones included, are read and answered one at a time.

Training and merges hold Python's global interpreter lock. So at its first prediction, a clinic with the neural or a small built-in model hands its API's
listeners to a child process, which sleeps until then. The child answers `/v1/predict` in both channels, and forwards every other request to the
clinic through socket pairs. It opens no port of its own.

The clinic writes each bundle to shared memory. Both processes switch to it at the same
instant, so a prediction never disagrees with `/v1/experts`. The clinic itself answers a prediction that must wait, such as one with a `min_versions` that has not arrived.

| Event | Effect |
|---|---|
| The process in `pid_file` ends or is killed | The kernel kills the child, which closes the ports. The child never holds the state directory's lock. |
| It is stopped | The child sends no further answer until it continues. |
| The child crashes | Its open connections close. The clinic answers new ones itself, and restarts the child after 1 s, with back-off. |

## CPU priority in 0.5.0

On one core, a prediction had the same weight as the clinic's event loop and its short training, so it got a half or a third of the core during a round. An unprivileged process cannot raise a priority, so the clinic lowers its own:
the API's thread and the child keep the process's niceness, and the event loop adds 5, which every worker inherits. A prediction then has three times the weight of any other thread.

`benchmarks.predict --runs 1 --single-notes --one-core --duration 7`, with three clusters on disjoint cores of a dedicated AMD EPYC without VNNI. Each cell has the range of three alternating runs. The later commit also materialises small experts lazily.

| p50; p99, ms | 49f2097e | 5aaba86b | Target |
|---|---|---|---|
| `builtin`, holder | 4.5 to 5.3; 19.2 to 21.5 | 2.8 to 3.7; 11.0 to 12.2 | 10 |
| `builtin`, outbound-only | 3.6 to 4.6; 12.3 to 14.8 | 2.9 to 3.8; 9.2 to 10.3 | |
| `neural`, holder | 11.6 to 14.0; 34 to 47 | 9.3 to 9.6; 22 to 28 | 20 |
| `neural`, outbound-only | 13.7 to 14.3; 43 to 50 | 9.7 to 10.5; 22 to 27 | |
| `transformer`, outbound-only; two runs of the first commit | 31 to 32; 64 to 82 | 31 to 32; 69 to 83 | 40 |

**The cost.** Requests that saturate the core now leave the round a quarter of it. The `builtin` holder's cases had 8 to 10 rounds instead of 10 to 11, and the outbound-only `neural` ones 1 or 2 instead of 3. A larger difference was not tried for that reason.

In whole rounds, the priority showed neither a cost nor a gain. These are three alternating runs of `benchmarks.speed run full-size --clinics 28 --rounds 4 --gap 5 --hospital-notes 0` on 50f906fd, on the same kind of machine, whose host was contended.
The median probe took twice as long as above, with all 28 clinics busy; the cause was not measured.

| `NODE_NICENESS` | Reported p99, s | All current, s | First prediction: median; p99, ms |
|---|---|---|---|
| 0 | 2.17, 2.14, 2.19 | 3.25, 3.30, 2.89 | 18.1 to 19.2; 39 to 49 |
| 5 | 2.08, 2.12, 2.32 | 2.84, 2.88, 2.90 | 16.9 to 17.9; 44 to 54 |

**Wrong guesses.** Work that a new version leaves to its first prediction is not the tail: in the run of 1,000 `neural` clinics on 8b51e38a, a round's first probes had a median of 13 ms and the others 9, but they were only 2% of the probes. The p99 of
a machine followed its CPU steal, from 17 ms at 1% to 51 ms at 53%. With `transformer` it was at least 60 ms on every sampled machine, and the priority changed nothing, because that time is computation.

| One `transformer` note on Zen 5, under a profiler | ms |
|---|---|
| 36 matrix products, which read 42 MB of float32 weights | 8.8 |
| The other operations, and 120 calls of Hugging Face's modules | 7.6 |
| Tokens, terms, factors and abstention | 4.5 |

**Rejected: computing BERT's layers directly** (cf1c2d8c, reverted). In alternating calls on a loaded machine, the encoder took 9.2 instead of 12.3 ms for 25 tokens, 10% less for a batch, and 4% less in training. But the model
is to run Hugging Face's layers, and this was a second implementation of them. In it, `scaled_dot_product_attention` was as fast for one note, but made training in bfloat16 half as long again.

**Float16 matrices for predictions.** With 1,000 clinics on AVX2 machines (ac99c84d), the transformer's median probe took 35 ms. These are CPU-ms for a note's 36 products on Zen 5, with the libraries limited to AVX2 and the caches flushed.

| Kernel | Always 27 tokens | 10 to 44 tokens |
|---|---|---|
| oneDNN with packed weights, as before. It generates a kernel for each token count. | 8.8 | 12.2 |
| oneDNN unpacked; MKL; OpenBLAS | 11.1; 11.7; 11.9 | 14.5; 11.8; 13.0 |
| **FBGEMM with float16 weights and float32 sums** (chosen) | 7.5 | 7.1 |
| FBGEMM with 8-bit weights and inputs; its effect on accuracy was not measured | 4.1 | 4.2 |

On 150 real notes, alternating in each of three processes, the median prediction took 13.4 to 15.8 ms instead of 16.8 to 19.9. No label changed, and no probability by over 0.00015. Batches use the same kernel at equal speed, so an answer does not depend on its batch.
Packing a new general expert takes 50 ms more, before its fit, and the copies take about 30 MB (calculated). Padding notes to multiples of 4 tokens gained only 9%, and `torch.jit.trace` cannot record oneDNN's product.

**The channel `approved`** cached two experts of 20 MB, but a `transformer` note reads three, so each note read and decoded them again. A factored model now caches five: 19.4 CPU-ms a note become 17.7, against 14.8 in `latest` (one run of 80 real notes).

**What stands in the way.** A note with an uncertain negation is encoded again for its other readings, so the p99 is twice the median even on an idle core: 5.3 and 11.8 CPU-ms with `neural` on Zen 5, and 19 and 42 with `transformer`. Without VNNI,
`neural` therefore cannot meet 20 ms. The next steps are one batch for a note and its readings, and 8-bit weights for the transformer, which would change its answers.
