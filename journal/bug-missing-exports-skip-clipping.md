# An API delta is merged unclipped while the trainers' exports are missing (open)

**Found by** a model, as a gap in the fix of [an earlier bug](bug-absent-trainers-skip-clipping.md).

**Symptom.** After a rollback to round 0, every trainer restarts without its export directory. A delta of norm 300 gets
the coefficient 1.0 (2 of 2 cluster runs), and 0.006 if they restart with their exports.

**Cause.** `list_trainers` in `coordinator/core/trainers.py` removes a recorded trainer that reports `note_count == 0`,
without reading `export_problem`. With no trainer left, the delta does not wait for a norm history.

**Fix.** None was tried: the bug was found after the source freeze.

**Test.** `test_api_delta_waits_for_a_recorded_trainer_after_its_restart` in `tests/known_issues/test_absent_trainers.py`.
