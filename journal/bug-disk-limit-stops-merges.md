# Retained versions filled the disk limit

Found by a tester (a model). With `--disk-limit-mb 6` on six clinics, merges stopped for good: only a merge released a retained version, and no merge fitted.

Those limits cannot hold 8 versions of every expert twice, so either merges or rollback targets must give way. Once fewer than two clinics have room, third copies and the results of failed merges go first,
and then one merge of the window at a time. A failing or externally filled disk changes nothing, and no release is given up. The cost is a shorter reach of `rollback --round`, which status shows.

With the same limit, every contribution of the first 70 rounds was then merged, and the next 99 rounds committed 1,154 versions.
Tests in `tests/coordinator/test_retention.py`: `test_disk_limits_release_third_copies_and_then_the_oldest_versions` and the one after it.
