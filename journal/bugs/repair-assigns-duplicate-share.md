# Repair gave a returning domain the key share of an absent one

**Found by.** A tester (a model), on a running cluster.

**Symptom.** With all nodes live again, one seed stayed in the author's domain for good, whose loss then destroyed the save.

**Cause.** Repair chose the share that was rarest among the live holders.

**Fix.** It prefers a share that no other domain has had, and sends only shares that add protection. The author's domain may get several.

**Cost.** None.

**Tests.** `tests/coordinator/test_domain_rule.py`, and the mutation `repair-assigns-duplicate-share`.
