# Design review after the round redesign

## Problem

The redesign was to replace several mechanisms and leave less code. A model that wrote none of the code checked each aim. It read
`coordinator/core` and `clinic` in full, most other coordinator modules, and parts of `serving`, `transport` and `blobs`. Of the rest it read
the comments, docstrings, error messages and test names, and every word that occurs in a name. Tools listed unused code, import cycles, runs of
six equal lines, and equal syntax trees of 15 nodes or more.

## The aims

| Aim | Finding | Change |
|---|---|---|
| Round and refresh cores without I/O, simulated under the default encoding | Holds. The architecture test omitted the author's core. | The test covers all of `clinic/core`. |
| One token bucket, a minimum model size, and back-off | Partly. Budget, credit, debt and settlement are gone. But `ByteLimits` divides the bucket into many reserves, and holder confirmations and leader checks have buckets of their own. | None. Each reserve bounds a measured way to exceed P3. |
| Three equal roots and one retry deadline | Partly. Spare roots and hedged uploads are gone. A merge still adds roots after a timeout, and is planned again up to three times; small downloads are hedged. | None. These handle two failed roots, unreachable inputs and slow relays, which a third root does not. |
| Sums that do not depend on the order of arrival | Holds. Prepared batches and running sums are gone. The bits depend on the plan's order. | |
| A typed record from the reader to the model | Holds. Only a custom model gets a string, as documented. | |
| One fault harness, with the directed schedules in CI | Partly. All drive one launcher, and CI runs the schedules. The fault tests had their own ledger rules. | All three checkers now use `LedgerModel`, and the two local harnesses share their links, paths and write faults. |
| One way to shape links | Holds. `--shape-links` is an alias of the emulator. `Pacer` is the deployed `--cap-bandwidth`. | |
| One job for each package | `transport` still held the HTTP server, and `uplink` and `outflows` imported each other. | The package `http_api`, a `FrameSource` protocol, and a test for cycles between modules. |
| Less code | Missed. The source grew from 37,400 lines to 49,500: `model` by 2,700, `coordinator` by 1,800, `clinic` by 1,700 and `blobs` by 1,100. The control protocol grew from 39 classes to 52. | See below. |

The guess that replaced mechanisms had been left in place was wrong. The search found one unused method, `Training.wait_for_updates`, with
its counter, and one unused attribute. The growth is packages, deferred remainders, promotions, the prediction process and the reading of notes.

## Bugs

| Bug | Test |
|---|---|
| A release's sources were looked up by the weights' digest, while peers report the package's. With both holders of record absent, a clinic got no source although a third copy was live. | `test_third_root_is_a_source_of_a_released_package_while_its_holders_are_absent` |
| If the archive's worker detected corruption during a lookup, the lookup skipped the database and reported a saved contribution as never saved. | `test_corruption_that_is_detected_during_a_lookup_proves_no_absence` |

## Repeated code

Of 54 pairs of similar lines in the source and 6 in the benchmarks, one was repeated product logic: the digest of a version's blob, which stood
seven times and whose omission was the first bug above. The others are constants, imports, field lists, route tables and signatures, two
three-line schedulers of a callback, and two directed schedules that differ in the blocked nodes. The count therefore does not fall.

Comparing syntax trees found more, all shorter than six lines or with other names: the record of a move, the loss's curvature, the scaled label
basis, the list of missing experts, the descriptor limit and the signal handlers. Reading found the assembly of an export, three times, and the transfer of a local blob, four times. Each now has one function.

## Names

About 120 identifiers, 40 test names and 60 comments changed. Examples are `rival_address`, `is_clear`, `is_vacant`, `_win_epoch`, `ASKING`,
`_CRUISE_RATIO`, the five meanings of "settle", and methods without a noun such as `Transfer.complete`. The error messages needed one change.

## Left as it is

- There are still three tracer classes and three checks of the weights. One is a stored format with an error bound for any load, one is dense and
  has the tightest tolerance, and one is identified by its example count, so that it can move between clinics. A common class would change the
  workload or the tolerance of every fault test.
- `--settle-timeout`, `--roster`, `--disposable` and the rule `below_floor` are public. `abort`, `cancel`, `close` and `step` follow asyncio and the cores.
- With `--cap-bandwidth`, an upload passes two token buckets: `Uplink` orders the bulk data, and `Pacer` also limits control frames.
- `coordinator` and its subpackage `dashboard` import each other, though no two modules do: the ledger's feed to a standby carries the dashboard's history.
- `write_model_file`, `parse_notes` and `UpdateCodec.decode_sum` have callers only in tests. Each is the plain form or the inverse of a function beside it.
- `write_index` deletes the old index before it writes the new one. A crash in between fails `export --offline --channel latest` until the clinic has run again.

## Second review: blobs, serving and the models

Another model read the later changes to `blobs`, `serving`, `model`, `storage` and `clinic`, none of which it wrote. Each test failed before its fix.

| Bug | Test |
|---|---|
| A restarted clinic waited for its personal parts until the watchdog reported the trainer. The watchdog has no deadline before a round opens, so in a paused network a hung fit blocked readiness for ever. The wait now ends after 30 s. | `test_hung_fit_times_out_although_no_round_has_stated_a_deadline` |
| An export that waited for the last expert could reach the trainer before that fit, if no call to the coordinator delayed it. It then had unfitted personal parts. | `test_export_that_the_last_expert_wakes_has_the_fitted_parts` |
| `cluster up` refused a network of 0.1.0 if an option restated a default, because the stored spec lacks the newer options. | `test_option_that_an_earlier_release_lacked_is_a_mismatch_only_if_it_is_given` |

These suspicions were wrong:

| Suspicion | Check |
|---|---|
| A tail's bits depend on the CPU | 56 synthetic matrices of 1 to 300 rows gave the same bytes and values with OpenBLAS's Nehalem kernels and NumPy's AVX loops disabled. No error exceeded 0.51 steps. |
| A malformed tail crashes its reader | 840 changes of one byte raised only decoding errors and ValueError. The 340 that decoded are left to the digest. |
| A stored neural network gets the new initial weights | With a spec that 0.1.0 created, the shared parts and experts 0, 1 and 63 have the same bytes in both releases. |
| The neural model has threads when the clinic forks | There is one after the preload, with a cached encoder and one BLAS thread. |
| The fit at start delays a large site | It reads a sample. With 2,000,000 short synthetic notes it took 0.05 CPU-s, and 0.8 with neural experts of 20 MB without factors (one run each, in one process). |

Left as it is:

- **One dense step keeps a lineage's later steps dense.** Its rounding errors stay in the remainder, probably because they round to zero beside a
  block's new values, and keep the sum too full for the sparse form. After one dense contribution to 200,000 values, none of 198 merges of 500
  nonzero values gave a sparse step, with the same indices or with new ones. It costs bytes only, and contributions stay sparse. An API contribution
  is dense, and so is a remainder of 0.1.0. A fix must change what a step takes from its remainder.
- A holder accepts a sparse contribution under any encoding without sections. It is validated, and merges add it exactly.
