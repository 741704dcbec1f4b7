# A request got another contribution's receipt after rollbacks

**Found by** a tester (a model), with two rollbacks to the same weights. The same delta on the first rollback's version got 200, and nothing was
saved.

**Cause.** Only the latest rollback separated bases with one digest, so all versions before it were one base.

**Fix.** Every rollback separates them. The history has the rollbacks' numbers.

**Test.** `test_each_rollback_to_the_same_weights_is_another_base`.
