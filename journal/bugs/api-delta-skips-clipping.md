# An API delta was merged unclipped before the trainers' first merge

**Found by** a tester, which is a model.

**Symptom.** With a small API delta on the only trained expert, one of norm 300 on another expert got the coefficient 1.0 instead of 0.0042.

**Cause.** An API delta waited only for lineages that did not themselves have API deltas alone, so it overlooked the trainers that had not saved there yet.
The wait also ended if the trainers missed the round after their `Intent`, or their merge failed.

**Fix.** It waits while any trainer's contribution is announced or unmerged, if necessary until a later round.

**Cost.** In that case the delta is merged a round later.

**Test.** `tests/coordinator/test_first_norm_history.py`
