# A clinic that had never had notes adopted no promotion

**Found by.** A tester (a model).

**Symptom.** It lost its state, and its adopted release was deleted. It then answered 503 and reported `bad_export`.

**Cause.** `_is_missing_notes` took a digest that it could not compute for evidence of notes.

**Fix.** In that case the ledger's list of trainers decides. A coordinator of 0.2.0 sends none, so the clinic still waits there.

**Limit.** The list lacks a clinic whose notes went missing under 0.2.0. If that clinic also loses its state and its adopted release, it counts as new, as in 0.2.0.

**Test.** `tests/clinic/test_lost_notes_approval.py`. The tester's cluster answers 200.

**Expected failure** for the open part: `tests/known_issues/test_unrecorded_notes.py`.
