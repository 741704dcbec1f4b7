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

## What stands in the way

`builtin` misses its 60 CPU-ms a round. With 48 clinics on a busy machine, the half that held no blobs used 166 ms, of which 144 were user time. The model's work for a median clinic takes 20 ms in
a loop: training 5, encoding 2, three fits 6, scoring 5 and new notes 2. The rest is flat. No function of the event loop has over 6%: installs, TLS frames, transfers and the hand-over
to threads each have 2 to 6%, masks and their key exchange 5%, and reading the grown export 9%. Idle timers take 2 ms a second, which is 25 ms of that benchmark's cycle.

With `neural`, a round's first prediction took 19 ms at the median, against 11 ms for later ones. About half is the encoder, whose time is in its matrix products.
