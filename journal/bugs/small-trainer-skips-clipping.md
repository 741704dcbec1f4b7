# A clinic with too few notes ends an API delta's wait for an absent trainer

**Found by** a model, as a gap in the fix of [an earlier bug](absent-trainers-skip-clipping.md).

**Symptom.** The ledger lists two trainers. The one with a full export is killed before its first round, and the other has 3 notes.
A delta of norm 300 gets the coefficient 1.0 (2 of 2 cluster runs), and 0.0064 if the other has no notes.

**Cause.** `_expects_trainer_merge` in `coordinator/core/round.py` waits for a trainer that has never announced work only if
no trainer is a participant. An empty `Intent` makes the clinic with 3 notes a participant, although it cannot contribute.

**Fix.** Each trainer is judged by itself. It has too few notes only if it has selected with its notes and the shared parts, and chosen no expert.

**Rejected.** Waiting for every such trainer without exception would stop the API deltas of a model that announces work but reports no usage and sends no update.

**Test.** `test_api_delta_waits_for_an_absent_trainer_if_another_has_too_few_notes`. One cluster run gave 0.0064.
