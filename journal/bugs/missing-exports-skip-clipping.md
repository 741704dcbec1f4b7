# An API delta is merged unclipped while the trainers' exports are missing

**Found by** a model, as a gap in the fix of [an earlier bug](absent-trainers-skip-clipping.md).

**Symptom.** After a rollback to round 0, every trainer restarts without its export directory. A delta of norm 300 gets
the coefficient 1.0 (2 of 2 cluster runs), and 0.006 if they restart with their exports.

**Cause.** `list_trainers` in `coordinator/core/trainers.py` removes a recorded trainer that reports `note_count == 0`,
without reading `export_problem`. With no trainer left, the delta does not wait for a norm history.

**Fix.** The delta also waits for the ledger's `trainers_without_notes`. A clinic leaves that set once it reports that it does not train.
A clinic whose exports hang now reports `is_training` before it has read them, so it stays in the set.

**Cost.** Before the first merge, API deltas stay unmerged until the exports return, or the clinic is revoked or sets `train = false`.

**Test.** `test_api_delta_waits_for_a_trainer_without_its_exports_until_it_stops_training`. One case of an earlier test asserted the bug, and now has `train = false`.
