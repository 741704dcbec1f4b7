# Retained versions filled the disk limit

Found by a tester (a model). With `--disk-limit-mb 6` on six clinics, merges stopped for good: only a merge released a retained version, and no merge fitted.

Those limits cannot hold 8 versions of every expert twice, so either merges or rollback targets must give way. Once fewer than two clinics have room, third copies and the results of failed merges go first,
and then one merge of the window at a time. A failing or externally filled disk changes nothing, and no release is given up. The cost is a shorter reach of `rollback --round`, which status shows.

With the same limit, every contribution of the first 70 rounds was then merged, and the next 99 rounds committed 1,154 versions.
Tests in `tests/coordinator/test_retention.py`: `test_disk_limits_release_third_copies_and_then_the_oldest_versions` and the one after it.

A tester (a model) then found stalls of 29 rounds at an interval of 1 s. The window shrank only if a check fell in an open round, and a round whose merges are refused is short.
Any round since the last change now suffices. In one run of 98 rounds with the same settings, the longest stall was 4 rounds
(`test_refusals_of_a_round_that_has_closed_shorten_the_retention_once`).

**Open.** Each step follows a refused round, and a restart of an inbound clinic starts the steps again. Releases that alone fill the limits stop merges until the operator acts.
`tests/known_issues/test_disk_limit_stalls.py` shows a step that releases nothing.
