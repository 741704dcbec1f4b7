# Lagging witnesses blocked the revocation of another witness

**Found by** a tester (a model). Two returning witnesses waited for a refill. With all five running, `revoke` of a third answered 409, and told the operator to start those two.

**Cause.** A regression of the [backlog limit](ledger-backlog-exceeds-allowance.md). A lagging witness answers a poll only with its next `Append`. That was withheld, because the witness to be revoked still counted towards the majority.

**Fix.** While `check_majority_without` runs, that witness does not count. A `join` that replaces a witness uses the same check.

**Cost.** The backlog is then sent at once, like any that the majority needs, so it can exceed the allowance. If its first page takes longer than the check's 4 s, `revoke` must be repeated.

**Test.** `test_lagging_witnesses_count_for_the_revocation_of_a_current_witness`.
