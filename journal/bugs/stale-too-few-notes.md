# An outdated mark of too few notes let a delta merge unclipped

**Found by** a tester, which is a model: a delta of norm 300 merged with the coefficient 1.0 instead of 0.004.

**Cause.** `with_too_few_notes` changed only before another ledger record, so a larger export in between was forgotten.

**Fix.** While the network has no trainers' norm history, the `Health` or `Intent` that changes the mark records it at once. The record has the number of notes,
so that a new coordinator keeps the mark for the same number and clears it for another. Without the number, every takeover would clear it, and
[deltas could wait again](api-delta-waits-for-non-trainer.md).

One cluster run each, with an export that grew from 3 notes to 200 and was deleted between two rounds: 0.2.1 merged the delta, and now it waits.
With 3 notes throughout and a coordinator restart, it still merges.

**Cost.** One small commit for each change of the mark before the first trained round. `trainers_changed` and snapshots have the optional field `insufficient_note_counts`, which
earlier releases ignore. After a takeover, a mark without a number is cleared until the clinic's next selection.

**Test.** `test_api_delta_waits_only_for_notes_that_grew_before_they_vanished`.
