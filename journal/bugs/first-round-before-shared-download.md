# The first round opened before the shared parts were downloaded

Found by CI: `tests/faults/test_smallest_network.py` had four shared versions after five hourly rounds. It then failed in 5 of 60 runs on busy cores, and 0.5.0 fails it too.
Round 1 took up to 45 s and had no shared step, and the first holder logged "the relay does not receive" for the new weights.

**Cause.** A new coordinator downloads the initial shared parts (302 kB) with the set-up's tokens, which expire when round 1 opens. Nothing ordered the two.
In the failed runs the round opened 13 to 45 ms after the start of the epoch. Its grant and the buckets of three clinics do not always cover that download too,
so the upload of the new weights waited for tokens until the round's deadline. A download that was delayed by 0.15 s caused the same failure in 1 of 4 runs.

**Fix.** If the buckets refill slowly, round 1 opens only after the download, or after a timeout of 10 s. Other networks and later rounds are unchanged.

**Test.** `tests/coordinator/test_first_shared_step.py` delays the download by 3 s. The test that failed is unchanged, and passed in 140 of 140 runs under a similar load.

**Cost.** The first round of such a network opens later by the time of one download.
