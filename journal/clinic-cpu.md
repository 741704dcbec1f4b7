# A clinic's own time in a round

**Problem.** The slowest 1% of the clinics decide the round, and each has one core. [The hidden layer](integer-products.md) was the largest part of their work. This entry has the rest, from profiles of
10 to 48 clinics on a busy machine, and from the event trace of [1,000 clinics](round-at-scale.md) on 95f0b68f.

| Found | Change | Its own gain |
|---|---|---|
| A fit of experts that the clinic had not trained waited 1 s for further versions. In one round, all were installed after 2.6 s and served after 3.7 s. | It starts 0.1 s after the downloads end. | Up to 0.9 s of "all current" (calculated) |
| A large clinic's first update took 115 ms, against 35 ms alone. Nodes trimmed their heap every 2 s, a page fault costs 2 to 5 us in a virtual machine, and the step had a 10 MB array. | A node keeps 24 MB of freed heap, and the step works in blocks. | 2,800 faults become 0 |
| A root generated and hashed the seeded weights once for each expert, and three times for a lineage's first merge. | It verifies one expert, and needs no seeded parent. | That work was 8% of the samples of 30 clinics |
| Each of 64 steps took a thread and a file. | A small package is installed in memory, and written after the round. | About 1 ms a step becomes under 0.5 |
| Scoring filtered and tokenised the same test notes in every round. | `RepeatedNotes` keeps what depends on no weights. | 17% of a `builtin` clinic's samples become 5% |
| Opening a version rebuilt its bases, and decoded empty blocks. | Longer bases are cached. | 43 ms for 64 `neural` experts become 15 |
| Three patterns of the text filter ran on every note. | Cheaper tests precede them. | A `builtin` note in a batch, best of six: 133 us become 93 |

**A change that was partly undone.** A prediction beside the trainer took twice as long, so the trainer got niceness 4. On holders, the event loop then took its core: 1% of them needed
690 ms for their first update. Only fits and long trainings yield now.

## Together

Three alternating runs each, on 32 dedicated AMD EPYC cores without VNNI. They include the other changes up to f1ce0367.

| 30 `neural` clinics, 14 rounds back to back | 033d81e | f1ce0367 |
|---|---|---|
| Round time p99, s: the median of rounds 3 to 14 | 6.02, 5.73, 5.40 | 1.83, 1.76, 1.87 |
| CPU time with start-up, s | 2,151, 2,039, 2,122 | 410, 393, 423 |
| Accuracy in round 14, % | 73.9 to 74.4 | 70.9 to 71.2 |

The earlier release slows down with each round, so over rounds 3 to 10 the ratio is 2.6, not 3.1. It also [merges more experts](small-network-accuracy.md).

| `benchmarks.predict` on a holder; the host was contended in three of the six runs | 95447e04 | f1ce0367 | Target |
|---|---|---|---|
| `builtin`: p99, ms | 9.4, 10.5, 28.7 | 12.0, 11.6, 9.6 | 10 |
| `builtin`: notes a second in batches | 5,600, 4,200, 5,000 | 5,300, 5,000, 6,400 | 10,000 |
| `neural` on one core: p99, ms | 49, 45, 48 | 44, 56, 43 | 20 |

These ranges overlap, so they show no gain.

## What stands in the way

`builtin` misses its 60 CPU-ms a round. With 48 clinics on a busy machine, the half that held no blobs used 120 ms; 166 before the heap kept its pages, in a run under other load. The model's work for a median clinic takes 20 ms in
a loop: training 5, encoding 2, three fits 6, scoring 5 and new notes 2. The rest is flat. No function of the event loop has over 6%: installs, TLS frames, transfers and the hand-over
to threads each have 2 to 6%, masks and their key exchange 5%, and reading the grown export 9%. Idle timers take 2 ms a second, which is 25 ms of that benchmark's cycle.

A `builtin` batch is Python code for each note: two fifths in the text filter, a third in tokens and negation, and an eighth in other readings. Halving it needs native code.

With `neural`, the median prediction takes 13 to 16 ms without VNNI, so the p99 cannot be 20 ms on a core that also trains. About half is the encoder, whose time is in its matrix products, and
a note with an uncertain negation is encoded again for each reading. At 1,000 clinics, a round's first prediction took 19 ms at the median, and later ones 11.

## The profile of `tiny` in 0.5.0

`tiny` had slowed from 5.2 to 13.1 s with masks, and had no profile. `py-spy` charges a thread that waits for a core, so a `SIGPROF` handler in every node wrote the Python stack of the running thread
every 5 CPU-ms. The run was `benchmarks.speed run tiny --clinics 100 --gap 6 --hospital-notes 0` on 8 overloaded cores, where a cycle took 15 s. The table has the mean CPU-ms of a clinic's cycle on 49f2097e.

| Work | ms | |
|---|---|---|
| The harness's polls and predictions | about 100 | Only at the 32 polled clinics, so 300 each; a poll crosses two processes and three event loops. |
| TLS frames, transfers and handshakes | 60 | A system call and a task for each blob of a few kB |
| Masks, norm checks and the holders' database | 45 | New since the 5.2 s; inbound clinics have nearly all of it |
| Installing steps; writing them later | 22; 17 | |
| Fits; training; scoring | 16; 15; 6 | Nearly three fits a round |
| Timers: liveness, heap, precomputation, exports, scrub | 25 | |
| The event loops and the hand-over to threads | 45 | |

| Change | Its own gain, from the profiles before and after |
|---|---|
| A small expert is materialised by its first reader, outside the cache, from cached seeded weights. | 22 ms become 11, and only 3 of them remain on the event loop. |
| The heap is measured only after 20 CPU-ms of work, and the precomputation compares one bundle instead of 65 versions. | 7 ms become under 3. |

**The wrong guess** was a single cause. That run had no failover, and clinics waited for the disk for under 0.01 s. A clinic without polls used 222 ms between a round's opening and its
close, and 1,000 of those are 7 s of 32 cores (scaled).

**Overload then adds work.** With 250 clinics that got about 3.6 cores (8819bd6c), rounds took 29 to 51 s, and such a clinic used 513 ms. Holders that only waited for a core counted as stalled, and the logs' ends had 8,300 failed uploads. The failure detector's
ticks rose from 6 to 48 ms, handshakes from 4 to 30, and control frames from 7 to 26. Fits rose from 22 to 45 ms, since heads arrive one by one in a long round. That is twice the density of `tiny`, which was not profiled at 1,000 clinics; part of its 430 ms may have this cause.

**What stands in the way.** The median clinic still needs about 170 ms a cycle on that machine, and no function has over 7%. The model's own work is 40 ms, so 60 ms would leave 20 for seven masked uploads to three holders and up to 64 downloads.
That needs one blob for all of a clinic's contributions and one for a round's steps, which is another protocol.

With `neural`, the fit is the largest item, with 130 of 670 ms (20 clinics, all polled), and it lies between the commit and the answer. Two thirds of it are the hidden layer on up to 512 notes, for the general and the routed expert. An estimated fit,
as the transformer has, would shorten that, but would fit twice and change answers within a version. It was not built.
