# Snapshots and repair exceeded the byte allowance

**Found by** a tester (a model). Releases or refused deltas enlarged the snapshot, and holders that paused in turn caused repair records without a limit.

**Cause.** A snapshot's reserve followed the previous snapshot, and neither it nor repair consulted the token bucket.

**Fix.** A snapshot waits for a round with room for its measured size. Repair for a holder that is only silent waits while the bucket is empty, unless the open round may need the copy.

**Measured**, as shares of a full exchange. After 28,000 refusals the next round used 0.2%. With 100 releases of 16 kB experts the largest round used 6.6%, against 9.8%.
Holders that paused for 1,000 s reached 3.7%, with fewer waiting contributions than in the tester's run, because requests now get fewer bytes.

**Cost.** With an empty bucket, a dead holder's blobs keep one reachable copy until the next round. While a snapshot waits, the reserve for a recovery grows, so rounds shrink and requests get fewer bytes.

**Still open.** A recovery must read the state, so one that exceeds the allowance cannot fit in a round. Only a limit on releases and refusals, lower than the documented one, could prevent that.

**Tests.** `test_snapshot_waits_until_its_copies_fit_in_a_round` and `test_repair_for_a_paused_holder_waits_for_the_next_round_if_the_bucket_is_empty`. The expected failure is in
`tests/known_issues/test_allowance_overruns.py`.
