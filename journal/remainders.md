# Remainders through splits and rollbacks

**Problem.** A split gave the remainder to the source lineage alone, and a rollback dropped it. The reasoning was that a rounding error
"must be added back only once". That was wrong: the two lineages are two copies of the weights, and each has the contributions in its
ancestry. Under `int4` the loss was one step's rounding. Under `lowrank` the remainder can hold most of a merge, and only 8 to 14% of the
recorded coefficients of orthogonal rank-16 deltas arrived.

**Decision.** A remainder belongs to its version. It is held, repaired and released with the weights, for every retained and released version,
and both a split and a rollback name it. Keeping it only for the head would have fixed the reported case (a rollback to the current round), and
left every other rollback wrong. An earlier version whose remainder has no copy left, as after an upgrade from 0.1.0, is restored without it.

**Rollback to a round.** A rollback between rounds N and N + 1 was recorded under round N, so "the end of round N" then found the rollback's own
version. The record now says whether the round had closed.

**Exports.** An export read whatever the clinic served. It now asks the coordinator for the committed heads and waits for them. Refusing every
export without the coordinator was rejected: the released documentation promises one, and it is the only way to get a model out during an outage.

A model's review found one more wrong restoration: a rollback to a release closes later cohorts, so a following rollback to a round answered 200
without those clinics' weights. It is now refused. An automatic checkpoint before each such rollback would allow it, for one more held model.

## Remainders as late work

**Problem.** Before each commit of a 20 MB expert, a root multiplied out every contribution, and decoded, encoded, hashed and fsynced a 10 MB
remainder. Prepared batches, running sums and a spare root existed to hide that. A lineage also froze while the remainder's holders were away.

| Option | Why not |
|---|---|
| A remainder truncated to rank 32 (preliminary study) | It discards 2 to 4% of a sum's squared norm. |
| Store the merge's factors in the remainder unmultiplied, and fold them in before the next merge | No protocol change, but the remainder would expose single contributions to every member, 13 MB or more would still be fsynced before the commit, and absent holders would still block. |
| Never fold: keep the contributions themselves until they outweigh a dense remainder | Smallest on disk in a pilot (calculated: 1 GB a month), but up to 600,000 entries in the ledger's state for 31 checkpoints. |
| **Chosen:** a ledger entry per deferred remainder, computed by the merge's roots after the round is served | One more record and plan per merge. |

The remainder is defined as parent + contributions - version, from the stored packages, and not from the merge's intermediate values. It
therefore also covers a snapshot's error and truncated partial sums, any peer can compute it after a takeover, and the code that chooses a step
cannot lose a contribution however it approximates. The small rounding error stays with its version: as an entry of its own it would double
the repair subjects of the default model, and need a migration of every stored snapshot.

## Independent review

| Bug | Fix | Test |
|---|---|---|
| Each failing remainder had its own back-off: 20 of them cost 960 plans an hour, and each round added more. | One shared back-off: at most 136. Failures are reported as `merge_failed`. | `test_failing_remainders_share_one_back_off_and_are_saved_after_the_fault` |
| Nothing bounded the unsaved remainders when rounds outpace the roots (found by reading, not seen in a run). | No round opens while roots work on one of 8 rounds ago. | `test_backlog_is_full_only_while_roots_work_on_a_remainder_of_eight_rounds_ago` |
| A release's remainder was not repaired while its expert's root lineage merged every few seconds. | Only blobs that those merges will make obsolete wait. | `test_remainder_of_a_release_is_repaired_while_merges_follow_each_other` |
| A silent third holder stayed on record after it had returned with an empty disk. The audit failed in three directed schedules. | It is removed from the record. | `test_a_silent_third_holder_leaves_the_record_once_its_copy_is_lost` |
| A deleted release's remainders stayed until the expert's next version. | They are pruned at once. | `test_remainder_is_held_exactly_as_long_as_its_release` |
| An upload without candidates raised `ValueError` at its retry or redirection (`lowrank` seed 920026). | An empty list is allowed. | `test_upload_without_candidates_survives_its_retry_and_follows_a_new_assignment` |

**The server's bytes.** `benchmarks.control_plane`, in kB a round, with probes and without the shared parts. Its default model has no large
matrix, so it defers nothing; the fourth column has `row_count = 500`.

| Clinics | 0.1.0 | Three roots and copies | With deferred remainders | Reserved without them |
|---|---|---|---|---|
| 6 | 414 | 469 | 648 | 434 |
| 24 | 1,378 | 1,555 | 2,004 | 1,341 |
| 100 | not measured | 4,765 | 5,486 | 4,776 |

A model with large matrices now reserves 10 kB more for each merge and 1 kB for each contribution. Other models still exceed their reserve by up to
9 kB a clinic, 4% of the allowance of 16 kB experts. Reserving 7 kB a merge would cover that, but raises the smallest accepted expert at 8 clinics from
7.7 to 9.7 kB, and the coordinator checks that size for existing networks too.

**Destroyed inputs.** A remainder that had lost every copy of one input or part kept its other blobs pinned forever. Repair now commits `remainder_lost`.
It first waits for 8 rounds, because the record is irreversible, and an absent author or third holder may still have a copy. Computing the remainder from
the surviving contributions was not built: it cannot replace a lost package, lead or tail, and would also undo the lost contribution's part of the step.
A review found three faults in that, each of which needs the loss of both holders:

| Bug | Fix |
|---|---|
| Eight back-to-back rounds take 20 s, but after a power loss a clinic with a copy may wait a minute or more to reconnect. | A clinic that has not connected in the epoch is awaited for 8 hours. |
| A lost contribution also dropped every intact remainder that had a contribution with the same digest. | Contributions are matched by id. |
| With one holder absent, the loss of the author's copy left the cached deficit unchanged until the expert's next record. | Any lost pin or change of liveness updates all cached deficits. |
