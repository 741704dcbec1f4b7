# The history checker

**Problem.** The ledger can be perfectly consistent while a reducer adds a contribution twice, a holder keeps nothing, or a
clinic serves from an old disk. Only observations from outside can show that, and under int4 they are noisy.

The recorder, the rules and their unit tests were written from the promises and the API alone. The implementation was
first read after they had run on a real cluster, to inject bugs.

## How to recognise a contribution in served weights

Options (calculated unless marked):

| Tracer | For | Against |
|---|---|---|
| One large element | Simple | It sets the block's scale, and cannot be told from a trainer's spike. |
| Random signs on 1,024 shared elements | No allocation | With n equal tracers in a step the worst-case rounding error is about 0.18 x sqrt(n) of one tracer, so beyond a few tracers no single one is decidable. |
| Random signs on two blocks of its own, 16 slots (chosen) | Exact in int4; other slots' rounding does not reach it; the signs allow a test among unknown deltas | Tracers collide beyond 16 a step. With up to 40 a step and very unequal coefficients, 492 of 598 were still confirmed (measured on constructed histories; float32: all). |

The history stores the 2,048 slot elements of each version, not the weights, so 20 MB experts cost the same 8 KB.

## Wrong guesses

- **Trainers' deltas are independent of a tracer's signs.** The first run with real training reported 32 tracers with a
  surplus of about -0.4 to -0.8 times their size, always after their merge. The trainers were pulling the weights back.
  A tracer is now tested only against deltas whose base does not contain it.
- **The allowance reveals expert bytes on the server.** Eight of 64 experts at 4.25 bits, relayed, are 1.7% of full-model
  exchange, far inside 10%. The injected relay broke no allowance. It needed its own rule, which bounds the other traffic.
- **The API's port can be excluded by number.** The API and the peer listener share a port on different addresses, so
  the outside count was zero. Comparing it with the coordinator's meter exposed that.
- **Growth under 10% between windows means level.** It passed a linear leak. The limit is now 3%.
- **A page with only the last known record is the ledger's end.** At 1,000 clinics a 453 kB snapshot filled the page after
  that record, and the checker stayed at record 6,145 for the whole run. Only an empty page now bounds what was committed
  at a given time.

## What it found

| Symptom | Cause |
|---|---|
| An API author that restarted never received its merge, and rounds waited 45 s for it. | Membership through the API lived in the clinic's memory. It is now in the ledger. |
| After a 1.6 s partition of the coordinator nothing committed again, with all five witnesses connected. | A batch whose acknowledgement was lost was neither counted nor resent after the reconnect. |
| The coordinator's memory grew by 35 kB a round, and one holder had 15,449 pins on 985 blobs. | Every merge of a single contribution has the same all-zero remainder, and a pin was kept while any head had its digest. With duplicates released, the coordinator levels off at 79 MB. |
| At 1,000 clinics a lineage with 490 contributors merged nothing for five rounds, and then everything. | One holder of its head had been restarted by the fault schedule, and the other was probably paused. No promise was broken. |

## Clients and tracers in 0.4.0

| Client | Does |
|---|---|
| Readers | Read versions, weights and predictions from random clinics, with and without `min_version`. A prediction without it uses the clinic's default channel. |
| Recovery readers | Poll each clinic that stopped answering, to see its first responses after a restart. |
| Contributors | Submit tracers on served, old, unknown and forked bases, replay and contradict saved ones, send NaN, send some twice at once, and retry after a 503 or a timeout until the answer is definite. |
| Observers | Follow and reread the ledger, fetch each new version of the traced experts, list holders' blobs, and sample the byte counters. |

A tracer is ±0.109 with random signs on 128 consecutive weights, in one of 16 such slots, and zero elsewhere. It covers two
whole quantisation blocks and encodes exactly. Beside trainers it is halved until its norm is at most their median, so that
it is not clipped as an outlier. With `--count-bytes`, the tracers of half the traced experts also have faint noise outside the
slots, so that no encoding makes them small. The checker subtracts coefficient x tracer, with the ledger's coefficients,
from the change between two served versions.

- If only tracers were merged, every remaining element must lie within the
  [encoding's bound](../docs/protocol.md#encodings-and-their-error).
- If trainers contributed too, the remainder must be uncorrelated with each tracer's signs, refused tracers included. The
  threshold is seven standard deviations plus the encoding's bound.

## Injected bugs and the soak as of 5e54c9a

`python -m benchmarks.faults.bugs --output DIRECTORY` (root) patches one bug at a time into the nodes through a `sitecustomize`
module, and runs 8 clinics for 15 s. The four workloads are tracers alone under `lowrank` and under `float32`, synthetic trainers with
low-rank deltas, and the default model's training. Without a bug, none has a violation.

| Bug | Workloads | Reported as |
|---|---|---|
| All roots add one contribution in 16 twice | All | `tracer_count` |
| All roots leave out one contribution in 16 | All | `tracer_count` |
| A restarted clinic serves from its old disk | `lowrank` tracers, default model | `went_backwards` |
| The second holder reports a contribution but does not keep it | `lowrank` tracers | `not_held` |
| The ledger ignores the base's digest | `lowrank` tracers | `accepted_fork` |
| Authors also upload contributions to the coordinator, within the allowance | `lowrank` and `float32` tracers | `expert_bytes_on_server` |

`python -m benchmarks.faults.training --output DIRECTORY` does the same with 10 traced trainers, a split, snapshots and a rollback.

| Bug | Reported as |
|---|---|
| All roots add one contribution in 16 twice, or leave it out | `trainer_count`, `training_mismatch` |
| A split or a rollback forgets the remainder | `remainder_dropped` |

`python -m benchmarks.faults.soak --output DIRECTORY` runs 12 clinics with synthetic 64 KB experts for 500 rounds, with a
pause and a crash every 10 rounds and a wipe every 50. Memory and descriptors are those of processes that never restart.
The table has medians by rounds, from one run of c4dc65b on four cores of a busy machine. The checker then read the whole ledger, and found no violation.

| | 1-100 | 101-200 | 201-300 | 301-400 | 401-500 |
|---|---|---|---|---|---|
| Coordinator RSS, MB | 96.9 | 98.5 | 98.8 | 99.5 | 99.6 |
| Largest clinic RSS, MB | 131.3 | 134.5 | 135.8 | 136.7 | 137.6 |
| Descriptors: coordinator / busiest clinic | 40 / 45 | 40 / 45 | 40 / 45 | 40 / 45 | 40 / 44 |
| Blob stores of all clinics, with their SQLite files, MB | 150.9 | 153.1 | 149.2 | 150.8 | 151.2 |
| Ledger on the coordinator, MB | 5.7 | 9.2 | 12.6 | 16.3 | 19.7 |

The limit is 3% growth from the middle window to the last. In three runs, the largest clinic grew by at most 1.3%, and the blob stores by 2.4%.
The ledger itself is never trimmed; [deployment.md](../docs/deployment.md#disk-size) has its growth.
