# The directed check

Random fault schedules had passed while the promises could still be broken, because each violation needed several faults in
one order. After the rewrite of the transport, merges, failover and serving, a model that had written none of that code listed the
documents' promises, read the code for each, and wrote schedules against them.

    python -m benchmarks.faults.directed

## Method

Each schedule starts its own `cluster up` in a network namespace: 8 clinics (10 for cohort changes, 20 for batches), five
witnesses, one standby, `lowrank`, and 72 experts of 256 x 256 weights. That is a large model for the local store, so steps are applied
lazily. Faults are signals, replaced state directories, the crash endpoint and nftables rules, which can cut one direction only.

Trainers run throughout. One reader per clinic asks for versions, weights and predictions. Two clients submit deltas, give up after
2 s, and retry at other clinics. A follower reads the ledger. After the faults have healed, every schedule except those for P3 checks:

| Promise | Rule |
|---|---|
| P1 | Every receipt is in the ledger, and a refused delta is not. No record has changed. Every holder of record lists its blob, and no remainder is lost. `peermoe audit` passes. |
| P2 | No clinic's version has decreased or been below `min_version`. Every API delta, and each trainer's updates of one expert, appear in the served weights with the ledger's coefficients. The shared parts have no residue of a mask. |
| P4 | Every served digest is committed, all clinics serve their heads, and the checker's model of the ledger accepts every record. |
| Progress | Every delta gets a definite answer, everything saved is merged, and no log has a traceback. |

The rules were tried against five of the injected bugs in `benchmarks/faults/injected`. They reported the double merge, the
lost contribution, the old disk and the accepted fork at once. They missed the discarded copy, because nothing was pending when
the holders were listed. Each schedule now ends with a pending contribution, and reports that bug too.

## Promises and schedules

| Promise | Schedules |
|---|---|
| The count is 0 only with two confirmed holders, and the next disk may then be lost | `wipe_holders_after_zero_count`, `count_with_silent_holder`, `wipe_whole_witness_hosts_in_turn` |
| Nothing saved is lost when all nodes die | `kill_every_node` |
| An empty witness is unheard, and one old disk is tolerated | `wipe_two_witnesses_behind_paused_one`, `wipe_one_witness_and_restore_another`, `fail_over_with_wiped_witness` |
| A save needs a majority; a rollback is whole or absent | `pause_witness_majority` |
| Compacted history is whole, and a retry gets its receipt however late | `lose_disks_after_compaction`, `retry_across_split` |
| A standby takes over, and the old coordinator commits nothing | `partition_coordinator_one_way`, `split_witnesses_between_coordinators`, `alternate_coordinators_rapidly`, `crash_coordinator_in_merges` |
| An empty ledger page is the end | `read_ledger_of_replaced_coordinator` |
| One delta on one base counts once | `restore_old_disk_after_cohort_moves`, `submit_everywhere_during_failover`, `abandon_requests` |
| No earlier request is saved after a 409 | `refuse_then_restore_unsaved_copy`, `refuse_after_client_timeout`, `refuse_while_first_clinic_is_partitioned`, `refuse_while_first_clinic_is_paused` |
| Unknown, forked, stale and rolled-back bases are refused | `refuse_bad_bases` |
| A version never goes backwards, and only verified weights are served | `restart_with_old_model_files`, `rejoin_replaced_coordinator_with_old_disk`, `damage_steps_of_running_clinic` |
| A merge survives the failure of a root or holder | `crash_roots_and_holders`, `wipe_root_after_its_report`, `pause_roots_across_rounds`, `isolate_root_from_peers`, `fail_roots_of_batched_merges` |
| A rollback retires all unmerged work; retained and released versions stay restorable | `roll_back_with_pending_contributions`, `roll_back_after_wiping_all_holders`, `roll_back_across_cohorts` |
| `--keep-contributions` and `leave` keep saved work; a revoked cohort's lineage closes | `revoke_and_leave_with_pending_contributions`, `revoke_whole_cohort` |
| An outlier is refused or clipped, and a tiny delta does not clip its partner | `submit_outliers` |
| P3 | `reset_peers_under_retries`, `reset_coordinator_connections`, `restart_clinics_in_loop`, `wipe_coordinators_in_loop`, `wipe_standby_in_loop`, `measure_empty_starts` |

The P3 schedules have 16 kB experts and hourly rounds, so that 50 s of faults can use up one allowance. They count both coordinators' packets with nftables.

## Results

The last run was on 8cf75be (`git rev-parse 8cf75be:src` is `75fafce076b9f5b1be7932d94796af0e1694c3ac`), six schedules at a time, on a
32-vCPU AMD EPYC VM that other jobs shared. It took 4 min 14 s and 35 CPU minutes.

| | Result |
|---|---|
| Schedules | 42 of 43 passed. `lose_disks_after_compaction` timed out; see the last finding. |
| In the passed ones | 13,847 ledger records, 844,026 served versions, 1,516 API deltas (1,114 saved, 152 retried), 1,943 projections |
| Takeover | 1.1 s after a pause; 1.4 s when the coordinator cannot send, and 4.0 s when it cannot receive |
| Server bytes, of a full-model exchange | Peers reset 2.3%; coordinators reset 3.4%; restart loops of the clinics 4.8%, the standby 2.5% and both coordinators 6.6% |
| One start from an empty disk | 24 kB |

## Findings

None of the known violations of a601946 recurred. The schedules found five other faults.

| Finding | Cause | Outcome |
|---|---|---|
| A client timed out at one clinic and got 409 at another. The first clinic then saved the delta. Ordinary retrying clients also hit this once, in a failover schedule. | The abandoned request still counted as open, and an open request overrides a refusal. | Fixed: a disconnect cancels the handler. The promise now requires that the client has closed the earlier request. Tested in `tests/faults/test_duplicate_deltas.py`. |
| A replaced coordinator that heard no witness answered with an empty ledger page for the whole cut, 60 s. A client with receipt 239 was told that the ledger ends at 220. | The archive was served whenever the process had an epoch. | Fixed: the end needs the lease. The 503 now follows about 2 s after the takeover. Tested in `tests/faults/test_takeover.py`. |
| With the two coordinators wiped alternately, server bytes levelled off at 9.4% and 10.08% (16 kB experts), and at 10.16% (8 kB). | The budget reserved the reconnection debt for one coordinator address only. | Fixed: 6.8% and 8.4% after 130 s. |
| Three clinics that restarted 43 times each from an empty disk took server bytes to 20.1%, still rising. | The debt is stored in the state directory. | Not fixed: a process without state costs at least one connection, and blocking its address would lock out its neighbours behind a NAT. It lies outside the model of one lost disk at a time, and `docs/faults.md` states the limit: 25 kB a start. |
| After 760 rollbacks, one holder and both coordinators were wiped. The two coordinators then replaced each other 22 times in 90 s, and `POST /v1/pause` got 503 for 60 s. Rounds went on slowly. | A rollback to unchanged weights is no merge, so its version stays retained, and 54,386 versions needed repair. That probably stalls each new coordinator beyond the lease's grace, which starts afresh in every epoch; the stall was not profiled. | Open. The number of rollbacks is artificial, but any work that stalls every new coordinator would have this effect. The schedule is unchanged. It had passed twice on earlier commits. The timeout came before the final rules, so this run did not check its record. |

The second was found by accident: the schedule's own ledger follower stayed with the replaced coordinator, and waited for a merge
that had long been committed.

## Wrong guesses

- A paused clinic was expected to save an abandoned request after it woke. It did not, even before the fix.
- The first count of the coordinators' loop was 10.6%, but had their mutual traffic twice. The 20.1% has that error too, but
  was confirmed at 10.5% after 13 restarts with the corrected counter and 8 kB experts.
- At 35 s every P3 schedule passed. Only runs of 130 s, or smaller experts, showed which curves level off and where.
- Three schedules failed through their own setup. Eight clinics cannot reach the matcher's threshold for a split, an expert at version 0 has
  no holders and is not split, and one author was a witness host that the schedule had cut off.

## What rests on other tests

These schedules do not show:

- Partial sums of cohorts with several upload groups, and anything else that needs more than 20 clinics.
- Power loss. A killed process keeps its unsynced writes.
- That trainers' updates of full rank are counted once in the weights. Only updates whose sum has rank 1 are traced.
- That a rollback discards the shared momentum, and the accuracy after outliers. The model here has neither.
- Full and hung disks, damaged blobs and ledger copies, and a checkpoint that is damaged while it is mapped.
- The runbook's enrolment steps: `invite --replace`, `--recover`, leaked tokens, expired certificates, backups and upgrades.
- Daily checkpoints, `init --from-export` and `serve`.

## Fault tests changed since a601946

The changes in `tests/faults`, `tests/deterministic`, `tests/ledger` and `tests/clinic/test_contributions.py` were read for lost
strictness. No limit, timeout or seed range of a promise was relaxed.

| Change | Verdict |
|---|---|
| `test_transfers.py` no longer bounds the bytes of the resumed download | Weaker on real processes, and resuming is still documented. `tests/blobs/test_exchange.py` checks it to 200 bytes, in one process. |
| `promises.py` adds the head's remainder before it projects each tracer | The tolerance is the same, and this is the documented equation. The norm is still checked without the remainder. |
| The paused main contributor no longer defers the merge | Documented, and the coefficient is now asserted exactly. |
| Equal deltas are saved on different experts instead of at different clinics | Follows from network-wide deduplication. The shared blob is still covered. |
| A fenced coordinator must become a standby instead of exiting | Documented. The takeover from a running standby is replaced by its kill, as the lease requires. |
| The ledger's simulation compares batches without old snapshots | Documented compaction. It now also loses two disks at once. |
| `majority-promise` and four other mutations have chosen fault mixes | They are still detected, but random ledger schedules need over 700 seeds for the first. |
| The oracle lets a request that is open override a refusal | This is why the simulation missed the first finding. It matches the promise as now worded. |

The load harness now allows a trainer 8 more contributions for each restart. That is right, because a restarted clinic trains again on
the new heads, under new identities.

## The stall after 760 rollbacks

Two lookups scanned a lineage's whole ancestry for each deficit and each `holders_changed` record, so a repair pass was quadratic. Both now use a binary
search, and the unchanged schedule then passed three runs of three. Versions that a rollback repeats still stay retained until the lineage merges
again, and the lease's grace still starts afresh in each epoch.

On the final source (tree b8487489), all 43 schedules passed in one run.
