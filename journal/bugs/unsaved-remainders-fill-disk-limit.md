# The inputs of unsaved remainders fill the disk limits

**Found by.** A tester, which is a model.

**Symptom.** With 5 clinics, 4 `lowrank` experts of 1 MiB, limits of 7 MB and back-to-back rounds, merges stopped with over 30 unsaved remainders. After 4591865
that case merged in one run, but with limits of 5 MB it still stopped. Heads and releases took 2.4 of the 25 MB.

**Cause.** A merge's result fits when its larger remainder does not. Rounds could run 8 ahead of the remainders, and any number ahead of failed ones. Each unsaved
remainder pins its merge's inputs, which no retention step frees.

**Fix.** Under a `retention_limit`, no round opens while roots compute any remainder or a retry is due. A failing remainder's back-off lets rounds open.
Every period of 15 s then had merges, in one run with 7 MB and three with 5 MB.
Cost: at the limit, back-to-back rounds no longer overlap with remainders. With 7 MB on shared cores, 240 s had 248 rounds instead of 305, and 929 merges instead of 811.

**Second fix.** With limits of 4 MB, one of two runs still had no merge in its last 60 s, and 9 unsaved remainders. Now contributions and a merge's result leave room for one
remainder, a clinic that has refused only those still computes remainders, and an expert whose remainder was refused does not merge. That case then had 36 to 60 merges in each of 8
periods of 15 s. A merge that adds two or more saved remainders is exempt: each saved remainder of a backlog takes more space than its inputs, and only such a merge frees it.
Cost: about half a float32 expert of each limit stays free.

**Tests.** `test_retention_limit_allows_no_backlog_of_first_attempts_or_successful_retries` in `tests/coordinator/test_deferred_remainders.py`, `tests/coordinator/test_remainder_space.py`, and
`test_merge_result_leaves_space_for_its_remainder` in `tests/clinic/test_holder.py`.
