# Snapshots and repair exceeded the byte allowance

**Found by** a tester (a model). Releases or refused deltas enlarged the snapshot, and holders that paused in turn caused repair records without a limit.

**Cause.** A snapshot's reserve followed the previous snapshot, and neither it nor repair consulted the token bucket.

**Fix.** A snapshot waits for a round with room for its measured size. Repair for a holder that is only silent waits while the bucket is empty, unless the open round may need the copy.

**Measured**, as shares of a full exchange. After 28,000 refusals the next round used 0.2%. With 100 releases of 16 kB experts the largest round used 6.6%, against 9.8%.
Holders that paused for 1,000 s reached 3.7%, with fewer waiting contributions than in the tester's run, because requests now get fewer bytes.

**Cost.** With an empty bucket, a dead holder's blobs keep one reachable copy until the next round. While a snapshot waits, the reserve for a recovery grows, so rounds shrink and requests get fewer bytes.

**Still open.** A recovery must read the state, so one that exceeds the allowance cannot fit in a round. No round can open or close before the read ends, so a slower read
counts in the same round. Compression cannot help, because the state is mostly digests: the 20,000 refusals of the expected failure have 640 kB of them,
their recovery takes 765 kB, and the allowance is 600 kB. Without them a refused delta could be saved later, and a refused recovery would end the network.

Only a smaller state could prevent that. The documented 100 releases and 31 checkpoints have at least 131 x 65 x 32 = 272 kB of digests. With the built-in model on 3 clinics,
one read of that fits in 2.5 MB, but the estimated 1.1 MB snapshot's three copies do not, so the batches to read accumulate. Witnesses that compute snapshots
themselves would remove that part. That changes the ledger's replication, and has not been tried.

**Tests.** `test_snapshot_waits_until_its_copies_fit_in_a_round` and `test_repair_for_a_paused_holder_waits_while_the_buckets_are_empty`. The expected failure is in
`tests/known_issues/test_allowance_overruns.py`.
