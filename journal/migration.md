# Deleting deferred remainders, and migrating the networks that have them

**Problem.** Under 0.2's `lowrank`, a step held only the strongest directions of a merge. The rest needed its own plan type, tracker, three record
types and a backlog rule, and 38 source files mentioned it. Exact sums need none of that. But every released head lacks work that was confirmed as
merged: as a lead and a tail, or only as the inputs from which roots had yet to compute them. So does every release.

**Options.**

| Option | Verdict |
|---|---|
| Keep the old tracker until it has drained | Keeps the old encoder for good, because a rollback to a release brings its remainders back. |
| Convert every retained and released version at the upgrade | Changes the answers of releases, and 31 checkpoints of 64 experts of 20 MB would become 40 GB (calculated). |
| Add the remainders in each lineage's next merge | An expert that nobody trains any more would never get them, and the round would wait for 20 MB. |
| One version for each head, before a round opens | Chosen. |

All that is outstanding is a linear combination of held blobs: an uncomputed remainder is parent + contributions + added sums - package - rounding
error. So the step is an ordinary plan with further terms, on which two roots agree. Its record lists the remainders, and a version lists those
that it lacks, so the ledger needs no progress marker: a crash, a split and a rollback all follow from that list.

**Wrong guesses.**

- Old contributions first had a flag in the ledger, and their own merge. That missed those which an author saves only after the upgrade. The
  codec now recognises them by their header, and they are ordinary terms.
- Deleting `defers_parent_remainder` too looked possible. It is what lets an expert merge while all holders of its rounding error are absent
  ([that bug](bugs/offline-holders-freeze-expert.md)), and the migration needs the same list for an absent holder. It stays.
- The formula is exact only outside the buffers. A merge omits those of late contributions on purpose, and the formula would add them back.
- Only 0.2's deferred remainders were migrated at first. Killing released clusters at random moments showed heads of 0.1.0 up to 75% from their
  sum, because that release kept the same work in the version's own remainder. The upgrade now lists those too. What 0.1.0 dropped at a split is gone.
- A migration after round N first had `round` N, which made `rollback --round N` restore other weights than that round had ended with.

**Measured.** `tests/upgrade/test_lowrank_migration.py` lets 033d81e write the state: 6 clinics, 1 MB experts, with saved, unsaved and merged
contributions, and computed and uncomputed remainders. The reference is the sum of coefficient x delta, with each delta decoded by 033d81e. The heads were 78 to 79% of that sum's norm away from it
at the upgrade, and 0.03 to 0.06% after the migration, which is the rounding of 0.2's tails. A later merge had a step of 4.3 kB and a remainder of 8.3 kB.
The tests were written by a model.

**Cost.** The step of that version is the whole float32 expert, once. Later steps hold only coordinates. With 12 experts of 20 MB on 5 holders (one run each,
shared machine), all at once took 7.7 s and up to 855 MB a root. Two at a time, which is kept, took 12.1 s and 655 MB.
With 4 such experts, a root then wrote 50 to 71 MB a round, because each package has the dense snapshot; 10 MB once the store shared it.

## The cases in 0.4.0

Before 0.3.0, a `lowrank` step could leave most of a merge's large matrices in remainders. Before a round opens, roots add those that a head still lacks, in a `version_committed`
that has `added_remainder_ids` and no contributions. One that was never computed follows from its merge's inputs, which stay held until then.

| Case | Result |
|---|---|
| A node restarts halfway | Lineages without that record repeat the step. |
| A blob has no live holder, or the roots fail | The round opens. That remainder is tried again before each later round. |
| A contribution of an earlier release is unmerged, or not saved yet | It enters an ordinary merge, as `int16` or exactly. |
| A release, or a paused network | Its weights stay as they are. Its remainders stay held. |
| A rollback to an earlier release's version | It restores those weights exactly. The step is repeated before the next round. |
