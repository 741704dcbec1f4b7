# Retained versions filled the disk limit

Found by a tester (a model). With `--disk-limit-mb 6` on six clinics, merges stopped for good: only a merge released a retained version, and no merge fitted.

Those limits cannot hold 8 versions of every expert twice, so either merges or rollback targets must give way. Once fewer than two clinics have room, third copies and the results of failed merges go first,
and then one merge of the window at a time. A failing or externally filled disk changes nothing, and no release is given up. The cost is a shorter reach of `rollback --round`, which status shows.

With the same limit, every contribution of the first 70 rounds was then merged, and the next 99 rounds committed 1,154 versions.
Tests in `tests/coordinator/test_retention.py`: `test_disk_limits_release_third_copies_and_then_the_oldest_versions` and the one after it.

A tester (a model) then found stalls of 29 rounds at an interval of 1 s. The window shrank only if a check fell in an open round, and a round whose merges are refused is short.
Any round since the last change now suffices. In one run of 98 rounds with the same settings, the longest stall was 4 rounds
(`test_refusals_of_a_round_that_has_closed_shorten_the_retention_once`).

## Rounds without a merge

**Cause.** A refused merge ended for its round, steps were 5 s apart, and a step released the copies of 16 experts a second. Each step, and each
again after the restart of an inbound clinic, therefore cost at least one round.

**Fix.** A merge that lacks space waits in its round for the step, and is planned again. A step follows as soon as no merge runs, covers every expert,
and shortens the window at once if there are no third copies. With an empty window, steps continue while they let further merges commit.

**Cost.** Such a round takes about a second more for each step. It usually drops its shared step, and a full clinic drops the contributions
that it cannot fsync, which were never saved.

**Test.** `tests/deterministic/test_disk_limits.py`. On a cluster with the same settings and a restart in round 30, each of 60 rounds committed
versions, and the longest took 1.9 s. Ten had no shared step.

**Limit.** If the heads and releases alone fill the limits, nothing may be deleted, so merges wait for the operator.
