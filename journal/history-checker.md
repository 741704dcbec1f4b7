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
