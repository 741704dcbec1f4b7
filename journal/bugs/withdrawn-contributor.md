# Minor contributors took the step of a cut-off main one

**Found by** a tester (a model). A clinic with 783 of an expert's 791 examples was cut off from its peers for one round, and the other
contributor took the whole step. Pausing the same clinic gave the documented discount.

**Cause.** The saved share counted only clinics that the round still listed as unsaved. A clinic that cannot reach two holders withdraws, which
removes it from that list. A saved contribution without a reachable holder had the same effect: it counted as saved, and was left out of the plan.

**Fix.** Every announced example count without a contribution in the plan counts as absent, up to ten times the mean present count as before.

**Cost.** While a main contributor stays cut off from its peers, or announces examples and delivers no update, its expert takes smaller steps.

**Test.** `tests/coordinator/test_merge_weights.py`. On a cluster, the minor coefficient is 0.091 under the fault and 0.1 without it.
