# Cutting off the domain with the most inbound nodes stopped all training

**Found by.** A tester (a model), on a running cluster with 1, 1 and 3 storage peers in three domains.

**Symptom.** With the third domain split from the others, nothing was saved in 19 rounds, and status blamed the two healthy domains.

**Cause.** The side with fewer nodes counted as cut off. That left one domain, which the new [domain rule](../domain-rule.md) no longer lets save alone.

**Fix.** If one domain would remain, and nodes of two others reach each other, that domain counts as cut off.

**Cost.** Its own clinics cannot save until the split ends, as with any cut-off domain.

**Tests.** `test_other_regions_keep_training_while_the_largest_is_cut_off`, `tests/coordinator/test_isolation.py`.
