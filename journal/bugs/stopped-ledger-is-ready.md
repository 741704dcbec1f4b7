# A ledger that waited for a second domain raised no alert

**Found by** a model that tested the rule that a commit spans two domains, before its release. With only the three witnesses of one domain, every commit got 503, but `peermoe_ready` stayed 1 and `/readyz` answered 200.
If the other two were destroyed, no message named the remedy.

**Cause.** Readiness counted a plain majority, which still confirms a read.

**Fix.** Readiness uses the commit's own predicate. The waiting coordinator and the runbook name `invite --recover`.

**Test.** `test_domain_with_most_witnesses_waits_for_a_witness_of_another` in `tests/deterministic/test_unproven_recovery.py`.
