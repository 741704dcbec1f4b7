# A clinic that has lost its state and exports approves an unfitted model

Open. No fix has been attempted.

**Found by.** A tester (a model).

**Symptom.** A clinic started on an empty disk before its next export, and the operator ran the `promote --clinic` of its `approval_lost` message. `approved` stayed without personal parts after the notes returned: 20 of 119 labels correct against 53. The ledger's digest, which those notes would have reproduced, was replaced. During the pause, `status` also went on listing `approval_lost`.

**Cause.** `Training.expects_notes` knows only the disk and the running process, so the clinic counts as one that has never had notes.

**Options.**

- Refuse a fit without notes whose digest differs from the ledger's adoption. This misses the promotion of another release. It also blocks for good a clinic whose notes will not return, or whose digest differs for another reason.
- Record `has_notes` in the ledger's adoption. This addresses the cause, but changes a control message and a ledger record, and an operator needs a way to clear it.

**Test.** `tests/known_issues/test_lost_notes_approval.py`, a strict expected failure.
