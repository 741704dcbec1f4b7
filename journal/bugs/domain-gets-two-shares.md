# One domain got two key shares when it returned first, was cut off, or was one of two

**Found by.** A tester (a model), on a running cluster.

**Symptom.** The storage peers of one domain unmasked other clinics' updates from their own disks. Reading showed that two of the three unmaskers of the shared parts could be in one domain too.

**Cause.** The coordinator and the author each fell back to one domain if no other could hold, the coordinator after a grace of 10 s. With two declared domains, shares were not separated at all.

**Fix.** The fallbacks and the grace are deleted. If fewer than two domains can hold, saves and merges wait, and status says so. That is also the answer to the known issue in which repair refused a second share that a new save got.

**Cost.** See [the rule](../domain-rule.md#costs).

**Tests.** `tests/coordinator/test_domain_rule.py`, `tests/ledger/test_domains.py`, and the mutations `two-domains-read-updates` and `first-domain-gets-two-shares`.
