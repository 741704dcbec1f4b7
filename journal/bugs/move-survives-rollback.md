# A proposed move survived a rollback to a release

**Found by** a tester (a model), as a lead from reading the code. It was reproduced on the coordinator's state machine, not on a cluster.

**Cause.** A move waits in memory until its clinic has the destination's weights. A rollback restored the release's cohorts and left those proposals,
so clinics left the release's weights without any further training.

**Fix.** Every rollback drops the proposals. The matcher's next fit repeats those that still apply.

**Test.** `test_rollback_drops_the_moves_that_were_proposed_before_it`.
