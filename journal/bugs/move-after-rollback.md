# A cohort move hid a round's weights from a later rollback

**Found by** a tester, which is a model, without any fault. With hourly rounds: pause in round N, roll back to N - 1, resume, and roll back to N.
The answer was 200, but 4 of 67 lineages kept the weights of N - 1.

**Cause.** A rollback between rounds belongs to the next round. A background move then committed an empty version with the rolled-back weights under the
closed round's number, and a rollback takes the newest version of its round.

**Fix.** An empty version belongs to no earlier round than its parent. That covers splits too, and changes no format.

**Test.** `test_move_after_a_rollback_between_rounds_does_not_belong_to_the_closed_round`.
