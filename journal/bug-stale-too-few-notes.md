# An outdated mark of too few notes lets a delta merge unclipped (open)

**Found by** a tester, which is a model: a delta of norm 300 merged with the coefficient 1.0 instead of 0.004.

**Cause.** `with_too_few_notes` changes only before another ledger record, so a larger export in between is forgotten. No fix was tried.

**Test.** `tests/known_issues/test_unrecorded_notes.py`
