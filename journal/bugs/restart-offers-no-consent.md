# Status advised a restart that offered no `accept-loss`

**Found by** a tester (a model). Two of five witnesses were down, and two of another domain restarted, so the ledger stopped. After the advised restart, the coordinator waited for four witnesses.

**Cause.** A consent applies to an adopted log, which needs a recovery quorum. The advice ignored that.

**Fix.** Status first asks for the absent witnesses. It names `accept-loss` only if a recovery quorum answers, and otherwise their replacement with `--recover`. The stop itself follows from [the rule](../recovery-proof.md).

**Test.** `test_stopped_coordinator_names_accept_loss_only_with_a_recovery_quorum` in `tests/deterministic/test_unproven_recovery.py`.
