# With one declared domain among independent nodes, no domain rule applied

**Found by.** A tester (a model), on a running cluster.

**Symptom.** The loss of that domain destroyed saved contributions after status had confirmed 0, and one paused holder let the domain read updates.

**Cause.** The rules counted only declared domains, and needed three of them.

**Fix.** An undeclared node is a domain of its own in [one rule](../domain-rule.md), which always applies.

**Cost.** Inbound nodes that are all in one declared domain no longer save for clinics outside it.

**Tests.** `tests/coordinator/test_domain_rule.py`, and the mutation `undeclared-nodes-disable-domain-rules`.
