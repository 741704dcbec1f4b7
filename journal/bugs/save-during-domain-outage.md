# While one of three domains was away, a save did not survive its author's domain

**Found by.** A tester (a model), on a running cluster.

**Symptom.** The author's domain was destroyed during another one's pause, and all 17 saves were lost. Status had confirmed 0.

**Cause.** With two available domains, the save rule counted nodes, so one seed was only in the author's domain.

**Fix.** The blob carries the third share [encrypted to the absent domain](../domain-rule.md#the-third-share-while-a-domain-is-away), which opens it on its return. Until then the save counts as under-replicated. A sealed batch no longer loses a term that way, so its other terms are not retired either.

**Cost.** 32 bytes in the `clinic_joined` of an inbound node, and 3 bytes for each envelope in a declaration.

**Tests.** `tests/coordinator/test_domain_rule.py`, `tests/deterministic/test_domain_outages.py`, and the mutation `save-during-domain-outage`.
