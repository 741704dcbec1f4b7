# Deterministic simulation

## Problem

Tests on real processes take seconds for each fault and cannot be replayed. The ledger's bugs need several
faults in one particular order: the rarest below appeared once in 2,500 random schedules.

## Options

| Option | CPU for one schedule | Outcome |
|---|---|---|
| The ledger's state machines, interleaved without a clock | 3 ms at 40 to 360 steps, 6 to 9 ms at 50 to 700 | Chosen for the ledger. Only this is cheap enough for 100,000 schedules. |
| `CoordinatorMachine` with model clinics and a model of its driver | not built | The control protocol kept changing while the simulation was being written. A model would have gone on passing while it described an older product. |
| The real `CoordinatorService` and `ClinicNode`, each on an event loop with a virtual clock | about 0.25 s | Chosen for everything else. The event loop and the stream substitute take about 250 lines, and the oracle can compare real weights. |

Determinism needed three things: `PYTHONHASHSEED=0`; serial numbers as the hash of futures, tasks and
connections, because the product keeps them in sets; and unwinding a killed node's tasks at once, because the
garbage collector would otherwise run their `finally` blocks inside another node.

## Bugs found

| Bug | Rate | Fix | Test |
|---|---|---|---|
| Recovery raised its epoch for ever if its source witness started at a snapshot newer than the one that its last batch named. | 6 in 4,000 ledger schedules | Read from the later of the two. | `test_recovery_from_a_witness_that_starts_at_the_newest_snapshot` |
| A superseded coordinator committed with acknowledgements from two witnesses that had lost their disks one after the other. | 1 in 2,500 | An acknowledgement expires 10 s after its request. A rolled-back witness looks intact, so we found no rule without a clock that prevents this. | `test_old_acknowledgement_does_not_count_towards_a_majority` |
| A batch whose acknowledgements were lost with their connections never committed. A run on real processes found it at the same time. | 13 in 280 system schedules | Count the position in the reply to a promise. | `test_batch_commits_although_its_acknowledgements_were_lost` |
| A witness's failure can complete recovery, and one caller did not wake the waiting task. | 1 in 20,000 ledger schedules, which had the same omission | Notify there. | `test_recovery_completes_when_its_source_reconnects` |
| The archive answered `catching_up` for a history that it had in memory. | seen in one slow schedule | Count the unwritten batches. | `tests/coordinator/test_archive.py` |
| Blocked submissions shared one query for holders every 16 s, so a backlog outlasted the 120 s limit. We first blamed the archive; with only that fixed, 6 of the 8 seeds still failed. | 8 in 3,000 system schedules | Each round restarts the blocked submissions. | the same 3,000 seeds pass; no test of its own |

The control-plane benchmark found one more. When 12,000 clinics connected at once, 2,281 got in and the rest
never did: a connection waited in the accept queue for longer than the clinic's connect timeout, so every
handshake was with a peer that had left. The listener now skips such sockets, and clinics back off. The one
run after that fix closed no round in 330 s, on a machine with a load average above 200; the witnesses'
connections were closed after three minutes. Its cause is not established.

## Wrong guesses

- The ledger schedules first checked liveness only with a fresh coordinator, and so missed the lost
  acknowledgement. They now also let the running coordinators finish.
- Faults at random times, and an oracle that excused a wiped holder until its repair, missed the mutation
  `reports-survive-restart` in 30 schedules. The oracle now excuses only records from before the holder
  rejoined, and faults follow protocol steps. The first schedule then caught it.
- Removing the parent check from `MergeTracker._commit_merge` changed nothing in 100 schedules. After a
  rollback the roots' pins are obsolete, so no two roots count as holders; and the ledger would refuse the
  retired contributions. The mutation `no-parent-check` has to bypass all three.
- Seven liveness failures were the schedule's own: it revoked a clinic before the first round, and the
  coordinator then waited its configured 120 s for `minimum_clinics`. The schedules now configure 10 s.
- The oracle took a refusal as final even when the client submitted the same delta again after its clinic had
  moved to that base's lineage. A refusal now stands until the client's next request.

## Independent check of the changes to the harness

Three failures above were resolved by changing the harness. Each change was later undone in a copy, without its author, to
see what it hides.

| Change | Experiment | Verdict |
|---|---|---|
| Acknowledgements expire between two disk losses | Without the expiry, seeds 521 and 8302 of 15,000 ledger schedules change an acknowledged batch. | **Kept, but the fault model is narrower.** No assertion changed, and the product has the same rule. A second witness's disk loss within 10 s of the first one's repair is not covered, as `docs/faults.md` says. The schedules use a copy of the rule, so only `test_old_acknowledgement_does_not_count_towards_a_majority` guards the driver's own. |
| `start_timeout_s` is 10 | With the default of 120, six of 3,000 system schedules miss the liveness limit, each after a revocation within the first 10 records. All six pass with a limit of 130 s. | **As strict.** The configured wait was as long as the limit. The limit is unchanged, and every unrevoked clinic must still serve every head, so one that never connects is still detected. |
| A refusal stands until the next request | The new mutation `false-refusal` refuses valid contributions and saves their repeats. The oracle missed it in 100 schedules. | **Weaker, and replaced.** A repeat cleared any refusal. A save after a refusal now needs both a repeat and a move of that clinic, and the second schedule detects the mutation. |

The stricter oracle found no violation in those 3,000 schedules, in 600 with submissions, crashes and disk losses, or in 900
with submissions alone. In the last, 4 of 10,801 submissions were refused, repeated after a move, and saved. The API page
had said that such a contribution is never saved, which holds only for the refused request. Making the refusal permanent
would take a ledger record per refusal, or a rule that rejects every base from before a move, including those of uploads in
flight during a split. Neither was built. `peermoe check` still reports every such save as `refused_but_saved`.

## Results with masks

Measured on 02dfcf2e, with `--first-seed` as below. A system seed runs once for each variant.

| Kind | First seed | Seeds | Sealed batches | Saves | Failed seeds |
|---|---|---|---|---|---|
| System, three masked variants | 710000 | 150 | 4,291 | 19,451 | 710131 |
| System, all seven variants | 720000 | 70 | 1,914 | 24,391 | 720009 |
| Operator | 730000 | 156 | 668 | 13,807 | 730086 |
| Domains | 740000 | 128 | 2,184 | 27,288 | none |

- **710131 is open**, and in [the known issues](../docs/known-issues.md). The count of under-replicated blobs was 0 just after the power loss of an author that is no holder.
  Asking every author too would cost 360 bytes a clinic for each status read during a round, which was not tried.
- **720009 was the oracle's error.** A delta from withdrawn shared parts was refused. Training with the restored ones gave the same digest, and that was saved.
- **730086 was the oracle's error.** A waiting rollback deferred a checkpoint's expiry by one round, and the oracle took the higher number as the new minimum.

## Results of release 0.1.0

Measured on release 0.1.0, which had one variant, with `--ledger 10000 --system 300 --jobs 3`, on a 32-vCPU AMD EPYC VM that ran other jobs too.

| Kind | Schedules | Violations | Time | Events |
|---|---|---|---|---|
| Ledger | 10,000 | 0 | 72 s | 59,064 batches and 8,234 snapshots committed, 72,822 coordinator starts, 17,752 witness disk losses, 81,054 resets, 3,937 compacted segments |
| System | 300 | 0 | 142 s | 1.25 virtual hours, 2,228 rounds, 18,122 saves, 502 crashes, 135 disk losses, 287 pauses, 246 partitions, 65 takeovers, 367 splits, 77 requests to roll back to a round, 51 restored releases, 68 revocations |

## Variants and faults in 0.4.0

| | Ledger | System |
|---|---|---|
| Real code | `Recovery`, `Replication`, `Witness`, `BatchLog`, `LedgerState` | `CoordinatorService` and `ClinicNode` with everything below them: sessions, ledger driver, archive, framing, leases, blob store, codec, reducer |
| Size | 3 or 5 witnesses, up to 2 coordinators at once | 5 to 7 clinics, 3 or 5 witnesses, a coordinator and a standby, 2 experts |
| Length | 50 to 700 steps in any order, without a clock | 6 to 16 virtual seconds of faults, one round a second, then up to 120 s to settle |
| Network | a reset loses a request or its reply; the request may still arrive later, after its resend | ordered streams with heavy-tailed delays; resets that lose the bytes in flight and are noticed late; one-way and two-way partitions |
| Nodes | crashes, rival coordinators, unreachable witnesses | pauses, crashes of one clinic or all, a standby that takes over |
| Disks | an empty or old disk on a coordinator or on a minority of the witnesses; damaged segments | the same on any node; a crash loses uncommitted transactions |
| Operations | snapshots, paged reads and appends, history backfill, compaction | splits, moves, releases, rollbacks, a revocation, reads of `under_replicated_count`, and repeated, stale, forked and unknown contributions |

In a system schedule each node is an event loop of its own. Its sockets and TLS, worker threads, files, clocks, random bytes,
matcher and aggregator are constructor arguments (`tests/deterministic/substitutes.py`). Only a mutation changes the product's
behaviour: `observer.py` watches the injected disks, the committed batches, the messages and the log, and `privacy.py` traces seeds and masks. Most faults follow
a protocol step by a few milliseconds, and prefer the clinic that took it.

Each system seed runs in seven variants, or in those that `--variants` names. Most mutations and the actions for P3 and failover default to `dense`.

| Variant | Experts | Reads of served weights |
|---|---|---|
| `lowrank` | 256 x 256 weights in the default encoding; trainers' updates and their steps are factors | at random times, so that some steps stay unapplied |
| `dense` | 70 weights in `int4` or `float32` | the same |
| `lowrank-read`, `dense-read` | as above | also of every version, as soon as a clinic offers it |
| `masked`, `masked-lowrank` | the two sizes, with masks | at random times |
| `masked-small` | 70 masked weights, in a network of three or four clinics | the same |

A domain schedule is a system schedule with 6 or 9 clinics in three domains. It adds witnesses among other faults, and then destroys whole domains, with their coordinators.
After the last loss, rounds must close while that domain stays away.

### The fault model

One clinic or witness at a time is without its data. The next disk loss or revocation waits until that node
has rejoined, its witness has caught up, and every retained version and unmerged contribution has two holders again. In
ledger schedules it also waits for `ACKNOWLEDGEMENT_LIFETIME_S` (10 s) after that. A coordinator may lose
its disk at any time, and any number of nodes may crash or pause at once. A minority of the witnesses may lose their logs
together, if at most one of those is old rather than empty.

Six actions run only when `--faults` names them, because other faults would break their rules. `loop_coordinator_crashes`,
`loop_clinic_crashes`, `loop_all_crashes` and `reset_peers_and_retry` use an allowance of 100 kB a clinic. `fail_active_coordinator` and
`partition_one_way` start from a healthy network with a standby.

## The sweep of 5e54c9a, and the mutations

From `python -m benchmarks.schedules --ledger 10000 --system 50`. The figures from here on are [as of 5e54c9a](../docs/performance.md#commits).

| Kind | Schedules | Violations | Events |
|---|---|---|---|
| Ledger | 10,000 | 0 | 63,473 batches and 9,185 snapshots committed, 72,822 coordinator starts, 19,261 witness disk losses, 82,406 resets, 4,480 compacted segments |
| System | 50, each in four variants | 0 | 50 virtual minutes, 1,650 rounds, 13,498 saves, 410 crashes, 88 disk losses, 198 pauses, 204 partitions, 64 takeovers, 258 splits, 26 requests to roll back to a round, 6 restored releases, 36 revocations |

Each deliberate bug in `tests/deterministic/mutations.py` must violate an invariant, and the last command detects all of those below. 

| Mutation | Violation |
|---|---|
| `majority-promise`: recovery needs only a plain majority | an acknowledged record changed |
| `minority-commit`: a commit needs one witness fewer | the same |
| `no-fencing`: a witness accepts a lower epoch | the same |
| `longest-log-wins`: recovery ignores a log's last epoch | liveness |
| `empty-witness-votes` | an acknowledged record changed |
| `no-request-limit`: writes cost no tokens | P3 |
| `no-redial-limit`: a handshake waits for no tokens | P3 |
| `restart-renews-allowance` | P3 |
| `no-lease`: witnesses report no holder | failover |
| `lease-never-lapses` | failover |
| `no-parent-check`: a merge commits after a rollback overtook it | P4 |
| `accepted-fork`: a base's digest is not compared | P4 |
| `false-refusal`: a valid contribution is refused, and its repeat is saved | P4 |
| `one-holder`: a save after one report | P1 |
| `early-release`: an unmerged contribution is released | P1 |
| `reports-survive-restart`: a wiped holder's reports still count | P1 |
| `double-merge`: a merged contribution stays pending | P2 |
| `delta-per-clinic`: a delta counts again at another clinic | P2 |
| `lease-is-confirmation`: a count of 0 relies on leases | repair |
| `only-heads-repaired`: earlier versions are ignored | repair |
| `release-not-pinned`: a released version's pins are released | P1 |
| `rollback-skips-unchanged`: an unchanged lineage keeps its contributions | rollback |
| `momentum-survives-rollback` | rollback |
| `no-step-remainder`: a step's rounding error is dropped | the weights differ from the sum |
| `remainder-added-twice` (`lowrank`) | P2 |
| `rollback-forgets-remainders` (`lowrank`) | P1 |
| `batch-of-two`; `seal-forgotten`: a new coordinator seals again; `authorised-before-commit` | P5 |
| `subset-opened`: a batch is also opened without one term; `unblinded-answers` | P5 |
| `second-key-share`: repair sends a clinic another share than its own | P5 |
