# A save that committed after its author had failed was never repaired

**Found by.** A tester (a model), on a running cluster.

**Symptom.** Status confirmed 0, and the loss of one more disk destroyed the save.

**Cause.** The save counted the absent author's seeds. The index of deficits assumed that no save causes one, and it had handled the author's absence before the save existed.

**Fix.** A save whose live, confirmed copies do not survive the loss of a domain enters the index of deficits. While only two domains can hold, repair gives each share to a second node of its domain.

**Cost.** One check of each such save.

**Tests.** `tests/coordinator/test_domain_rule.py`, and the mutation `save-after-author-failure`.
