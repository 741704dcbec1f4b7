# Checking trainers' contributions from outside

## Problem

API tracers are summed densely, so they exercise neither low-rank steps, snapshots nor deferred remainders. A trainer's contribution is in the
weights only in part until its remainder has been added, and the checker can read neither.

## Options

| Option | Result |
|---|---|
| An API that serves contributions and remainders | Not built: the checker would share the decoder that it checks. |
| Deltas of rank 1 in 8 rows, with a declared rank of 2 | Too easy: steps have a minimum rank, so they held the whole sum, and only 4 to 8% of rounding error was deferred. |
| Deltas of rank 4 in 32 rows, then rounds that leave the matrix unchanged | Chosen. A version lacks up to 36% of the norm, and up to 0.58 of one contribution. After 8 draining merges it is within 0.1%, and within 1.0% just after a snapshot; multiplicities are within 0.003. |

The round travels in the example count, because the ledger has no other field that a trainer controls. Draining deltas have noise in another
tensor, which keeps their norms alike. Signatures for one expert gave ten clinics no split; those for eight do.

The first norm tolerance was the snapshot's bound of 10%. It missed one dropped or doubled tail, which is 6.7% of the norm and at most 0.03 of any
contribution. It is now 3%. All seven bugs of `benchmarks.faults.training` are reported.
