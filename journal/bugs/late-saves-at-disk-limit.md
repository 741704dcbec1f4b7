# At the disk limit, contributions can miss their round (partly open)

**Found by** a tester, which is a model, in its review of a relaxed fault test. That test passed before holders reserved space for merges.

**Cause.** An author withdraws from the round after two refused uploads, which take 0.5 s. A retention step takes up to a second, so the lineage sealed just before the repeated upload was saved.

**Fix.** A lineage waits for such authors while a step is due, and for 2.5 s after each. The fault test has its original assertion again.
In simulations of 12 rounds on five seeds, runs with an unmerged contribution fell only from 3 to 2. The totals were equal. It was not measured on real processes.

**Cost.** Such a round took up to 6.2 s instead of 1.6 s. At lower limits, the merged totals varied in both directions, from 127 to 62 and from 673 to 749. Merges stopped in no further run.

**Still open.** While two inbound clinics are below their limits, no step is due, and each of the two has only one holder for its own work. One more run had 16 late contributions whose cause was not found.

**Tests.** `tests/deterministic/test_disk_limits.py`. Seed 2 is an expected failure in `tests/known_issues/test_disk_limit_stalls.py`.
