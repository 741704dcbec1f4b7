# A clinic with too few notes ends an API delta's wait for an absent trainer (open)

**Found by** a model, as a gap in the fix of [an earlier bug](bug-absent-trainers-skip-clipping.md).

**Symptom.** The ledger lists two trainers. The one with a full export is killed before its first round, and the other has 3 notes.
A delta of norm 300 gets the coefficient 1.0 (2 of 2 cluster runs), and 0.0064 if the other has no notes.

**Cause.** `_expects_trainer_merge` in `coordinator/core/round.py` waits for a trainer that has never announced work only if
no trainer is a participant. An empty `Intent` makes the clinic with 3 notes a participant, although it cannot contribute.

**Fix.** None was tried: the bug was found after the source freeze.

**Test.** `test_api_delta_waits_for_an_absent_trainer_if_another_has_too_few_notes` in `tests/known_issues/test_absent_trainers.py`.
