# The back-off of full clinics outlasts the freed space

**Found by.** A tester, which is a model, on 2e45194.

**Symptom.** With 5 clinics, 4 dense experts of 1 MiB and limits of 12 MB, nothing merged for 20 s or more at `retention_limit` 0, although four clinics had space.

**Cause.** From the code: concurrent merges filled the limits with results that never committed. These were discarded, but no retention step was due to end the 30 s back-off.

**Fix.** 4591865, which was made for [another bug](contributions-fill-disk-limit.md): with an empty window, each round tries the full clinics again and merges
run one at a time. The tester's case then had 8 to 12 merges in each of 28 periods of 5 s.

**Test.** That commit's `test_unmerged_contributions_leave_space_for_their_merges` in `tests/deterministic/test_disk_limits.py`. This case has no test of its own.
