# Replacing the model of an enrolled fleet

The genesis record fixed the model, so one more label meant enrolling every site again. About 80 places read `genesis.model`, mostly in constructors.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Where is the model? | `ModelReplaced` gives the state a new genesis object, which also lists the founding model and those of the releases. A release names its model by digest. | A second field: every reader would have to change, and one that did not would silently use the first model. |
| How do heads change? | The rollback's record, with `replaces_model`. It already raises numbers, withdraws bases, resets momentum and invalidates stored bundles. Lineages whose encoding is unchanged get no record, so `model set` needs no second mechanism. | New root lineages: their numbers are the experts' indices, which is also why the expert count stays. |
| Who converts? | Two clinics, each on its own. Their reports of one blob are the agreement and the two copies. | The coordinator (P3). Every clinic from its own copy: no download, but the ledger needs digests and holders first, and a wiped clinic the old code. |
| The coordinator | The core accepts only `Flush` after the record, drops its messages, and is rebuilt in the same epoch. | A new epoch needs 4 of 5 witnesses, where the commit needs 3. |
| A clinic | Its model-dependent parts have their own task owner, and are built again. A Hello with another digest gets `AdoptModel`, so a live, absent, wiped or new clinic takes one path. | Executing the process again: all witnesses and approved channels would stop at once, also for a learning rate. |
| The promotion policy | Derives its stage from the releases and promotions in the ledger. | Records of its own. |

A converted large expert is the seeded initial package plus the blocks that differ, if under half do. From `builtin` to `transformer` with 4 clinics, the experts' packages
totalled 67 kB, against 1.4 GB of weights files (calculated). A fully trained one becomes a weights file. Carrying its coordinates over would avoid that download, but needs a
conversion of every folded layer, and was not built.

## What went wrong

- Releases share one entry for equal weights. After a conversion, equal weights can be a package that only the old model decodes. A weights file now wins that entry.
  The simulation led to this in its first 40 schedules, through an oracle that did not know of the sharing.
- The same schedules found an older bug: a revoked clinic that had not adopted its promotion kept the old version number.
- The request awaited a cleanup between the record and its commit. The core had ended by then, and a successful change was answered with 503.
- A clinic that had missed the converted version applied the next step to its old package of the same weights. It fell back to a download, but reported `step_rejected`.
  It now deletes the packages that the new model cannot read.
- The checks for under-triage recognised an acuity scale by its exact labels, so an appended label ended them. The spec now records that it extends one.
- An unsaved masked contribution of the old shape would have stopped the rebuilt clinic at every start.

After these fixes, `python -m benchmarks.schedules --replacement 200 --first-seed 130` found no violation in 496 replacements, 290 restored releases and 214 takeovers. Its models keep
their shapes and have no personal parts; `tests/cli/test_model_lifecycle.py` covers both on a real cluster.

At 1,200 clinics, all have joined again 12 s after the commit, because each makes two handshakes: one learns of the model, and one opens the session. Sending `AdoptModel`
on the open connection would save both.
