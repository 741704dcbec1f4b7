# Scheduled promotion stopped silently at 100 releases

Found by a model reviewer, by reading, and reproduced on the coordinator's core. The policy's next release was refused by the limit on named releases, and the refusal was logged only at the debug level.

**Fix.** The limit does not apply to the policy's release. The policy deletes its own older ones, so the total stays bounded.

**Test.** `test_schedule_continues_while_the_operator_has_the_most_releases` in `tests/coordinator/test_promotion_policy.py`. It was not run on a cluster.
