# The promotion policy promoted withdrawn weights, and deleted an operator's release

**Found by.** A tester (a model), on a cluster.

**Symptom.** `pause` and `rollback` during a slow comparison did not stop the promotion. A release named `scheduled-review` expired.

**Cause.** After the comparison, the policy checked only that the promotions were unchanged. It knew its releases by their prefix.

**Fix.** The ledger's state has the round of the last rollback, so a standby also knows that a trial is withdrawn. A pause postpones the promotion until a new comparison.
The policy's releases are those named after their own round, a name that an operator cannot give.

**Cost.** A snapshot has one further field.

**Tests.** `tests/coordinator/test_promotion_policy.py`.
