# A neural batch summed the dense deltas of only one or two clinics

Found by a model tester, with 16 `skew` clinics and no fault. In 10 of 84 merges, one author could subtract its own term and read another's dense delta at a cosine of 1.00000.

**Cause.** An author with fewer than five notes for an expert's dense network sent zeros for it. Its linear delta was not zero, so it counted as one of the batch's three terms.

**Fix.** As for the linear layer, other topics' notes make up the minimum. A clinic with fewer than five notes that pass the two-note rule trains no expert once dense training has begun. That concerns 11 of the 75
NEISS hospitals, with 16 to 72 notes each. They still send shared updates. In the tester's run, none of 96 merges then revealed a delta.

**Cost.** After 20 simulated rounds, one run each: 25 NEISS hospitals 50.17 before and 50.46 after; BANKING77 92.73 and 92.76.

A late contribution from before the start of dense training, in round 3, still has zeros.

**Tests.** `tests/model/neural/test_model.py`.
