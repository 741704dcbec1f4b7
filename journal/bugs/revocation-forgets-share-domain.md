# After a revocation, repair forgot which key share a domain had had

**Found by.** A reviewer (a model) read it, and a test of the coordinator core reproduced it.

**Symptom.** Repair gave another node of the revoked holder's domain a different share. The same followed `domain set`.

**Cause.** Repair looked up each key holder's current domain, and a revoked node has none.

**Fix.** The ledger state keeps the former domain and its share index with each unmerged contribution.

**Cost.** A pass over the unmerged contributions when a node leaves a domain.

**Tests.** `tests/coordinator/test_domain_rule.py`.
