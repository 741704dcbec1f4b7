# Unmerged contributions fill a very low disk limit

**Found by.** A tester, which is a model.

**Symptom.** With 5 clinics, 4 experts of 1 MiB, `int4` and limits of 9 MB, merges stopped. Two copies of the heads and the release need about 28 of the 45 MB.

**Cause.** Saved contributions take the space that their merge's result needs, and only that merge releases them.

**Partly fixed.** Contributions leave room for one result, up to a quarter of the limit. With an empty window, full clinics are tried again in each round,
and merges run one at a time. In a simulation whose heads and release take 44% of the limits, all of 10 rounds then merge, instead of the first alone.
Cost: contributions are refused earlier, and a network that is full fails some plans in every round.

**Failed attempts.** The reserve alone, and with the retry in each round, still ended without merges on the cluster.

**Open.** The tester's case still stops: 24, 4 and 0 merges in three periods of 40 s. The copies are not moved between clinics to make room on two of them,
and third copies of contributions stay.

**Test.** `test_unmerged_contributions_leave_space_for_their_merges` in `tests/deterministic/test_disk_limits.py`; the expected failure is
`tests/known_issues/test_disk_limit_stalls.py`.
