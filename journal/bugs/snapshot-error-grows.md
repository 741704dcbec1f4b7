# A snapshot took delivered contributions out of the weights

**Found by** CI. `lose_disks_after_compaction.hourly` reported a clinic's updates with coefficient 12.516, where the ledger had 12.590.

**Wrong guesses.** Compaction, rollbacks and lost disks were suspected, because the schedule has all three. Sixteen runs, four at a time on six cores, did not
show the mismatch: nine passed and seven ran out of time. The codec alone shows it, without any fault.

**Cause.** Every eighth merge replaces a package's steps with a snapshot. Its error was relative to the whole change since the initial weights, so it grew with
every merge:

- Its 8-bit factors round each clinic's row by up to 0.4% of the largest, at each snapshot. With the schedule's deltas, the error passed 0.02 of a coefficient
  at version 40. This schedule runs more rounds than most, because it pads the ledger. The failing run's state was not kept, so this is the cause by inference.
- It dropped every direction under 2% of the norm. One clinic's single contribution had coefficient 0 at version 16, while another clinic trained. It was still in the
  deferred remainder, which withholds a direction that the next snapshot would drop again.
- Dense snapshots were always `int8`, whose rounding can exceed a step.

**Fix.** The bound is relative to the steps that the snapshot replaces, and includes the rounding. Further passes encode the error of the first as more factors,
and dense values become `int16` where `int8` misses the bound. The schedule, its tolerance and its seed are unchanged.

**Cost.** Packages are larger, and a snapshot takes up to four projections in place of one. In the tests, a full-rank package has 2.03 bytes a weight in place of under 1.05, and a
low-rank one has 302 KB after 24 merges in place of under 200. Three size assertions and the pinned digests of the unreleased package format changed with it. Round times and
the sizes of 20 MB neural packages were not measured again.

**Tests.** `tests/blobs/test_snapshot_error.py`; all four cases fail without the fix.

**Reruns.** With the original schedule, 17 runs passed and none showed the mismatch. Three more ran out of time while other tests shared their cores: the schedule needs about
three. Its padding then changed with the size of segments, to about 26,000 records in place of 50,000. In that form it passed 30 runs of 30 on commit 0fb4ea4, six at a time beside other load.
The original schedule, from before a902e70, passed 30 runs of 30 on commit bdffd87, five at a time beside other load.
