# API deltas waited for a clinic that was never a trainer

**Found by** a tester (a model), as a regression of [an earlier fix](missing-exports-skip-clipping.md).

**Symptom.** In a network without trainers, a clinic's sample export of 3 notes was deleted. The next API delta was still unmerged after 30 rounds.

**Cause.** The delta waited for every clinic whose notes had gone missing, also if they had been too few to select an expert.

**Fix.** `trainers_changed` lists such clinics in `with_too_few_notes`, so that a new coordinator knows them too. In one cluster run the delta merged after one round.

**Rejected.** Omitting them from `without_notes` would let them adopt a promotion without their notes.

**Cost.** A small record when such a clinic first selects, and up to two after a takeover or a change of its notes.

**Second fix.** The selection was recorded only before the next record, and the notes could disappear first. It is now [recorded at once](stale-too-few-notes.md).

**Open.** Deltas still wait if the notes disappear before any round has selected with them. Only the model knows how many notes are enough, so the coordinator cannot tell this from
[a missing full export](missing-exports-skip-clipping.md), where a merge would be unclipped.

**Test.** `test_missing_exports_delay_no_api_delta_if_their_notes_were_too_few` and `test_api_delta_merges_if_too_few_notes_vanish_right_after_their_selection`.

**Expected failure** for the open part: `tests/known_issues/test_unrecorded_notes.py`.
