# Fault tests on real processes

**Problem.** "After saved, before merged" lasts a fraction of a second, and a crash point must be armed on the one node
that will play the role. The tests have to hit both on two loaded cores, without asserting on time.

| Option | Result |
|---|---|
| `--no-train` with free-running rounds | Not tried beyond the API tests: a merge can overtake the fault, and idle rounds are a second apart. |
| A long `--round-interval`, ended by restarting the coordinator | Rejected on reading: the restart rebuilds the soft state whose staleness is under test. |
| A trainer that blocks in `select_experts` until the test allows the round | Chosen. A round takes 0.1 to 0.4 s on demand, and a crash case about 2 s, most of it Python's start-up. |

Roles are learned, not guessed. Placement is stable, so one earlier contribution names the holders, the head's holders are
the roots, and the first holder is the one whose sent bytes rose. A leaf reducer is asked only for four or more
contributions that a root lacks, so the root itself contributes on four bases.

The deadline is 240 s and every wait 45 to 60 s. That turns "the round waited for a dead node" into a failure with no
assertion on speed.

## One driver

Five harnesses paused, killed and restarted nodes with their own code: the launcher's supervisor, the tests' cluster, the tests' deployment, the soak and other benchmarks, and the fault benchmark's copy of a disk.
They now share `testing/cluster/driver.py`. Its two subclasses differ in how a node starts: forked by the supervisor, or by its `command`, as an outside tool does. The supervisor only forks and reaps, and the launcher sends
signals itself. A test's pause still stops only the main process, because the prediction process must notice that.

The directed schedules keep their own nftables counter. It counts delivered packets, and the checker's also counts those that a partition drops after they were sent. The control-plane benchmarks signal their simulated clinics directly.

## Bugs found

| Bug | Fix | Test |
|---|---|---|
| Four deltas just under the magnitude limit were saved, but their sum exceeded it, so their lineage never merged again. | Sums have a higher limit than contributions. | `test_largest_accepted_deltas_do_not_block_their_lineage` |
| A head holder without peer links failed first in every plan, and its report excluded healthy contributions: 3 of 6 lineages stayed unmerged. | Exclusion needs two roots' reports. | `test_head_holder_without_peer_links_delays_no_merge` |
| When a step was gone, each retry learned it again from the head, so the clinic never fetched the full weights and answered 503. | A failed step falls through to the full download. | `test_unknown_step_is_replaced_by_a_full_download` |
| A clinic restarted with a larger disk limit was still avoided for 30 s. | A new process clears the backoff. | `test_full_disks_refuse_new_work_and_keep_what_is_saved` (33 s before, 5 s after) |
| With peer links cut, each waiting contribution asked the coordinator every 8 s: 3.4 kB/s measured on 7 clinics, or 12 MB an hourly round against an allowance of 5.9 MB. | A blocked clinic asks once per two probe intervals. | `test_blocked_authors_stay_in_the_allowance_of_a_long_round` |
| A zeroed page in the coordinator's database stopped it at every start. A flipped bit was never repaired, because the stored hash column was trusted. | The batches that recovery reads are hashed at start. | `test_damaged_ledger_copy_is_rejected` |
| A holder with a hung disk answered probes, so no author ever turned to the next holder. | A write that overruns its timeout is refused like a full disk. | `test_holder_with_a_hung_disk_is_replaced` |

Three bugs that other runs found have their regression tests here too: an API author that lost its cohort on a restart, a
commit whose acknowledgements were lost, and a short partition of the coordinator that deferred every lineage.

## Do the tests detect anything?

Each of these changes to a copy of the source failed the test aimed at it: no floors after a restart; a plain majority at
recovery; steps 5% too large; counting a disconnected holder's report; keeping reports across a restart; 9 upload slots in
place of 2; a witness that forgets its promise. Removing only the epoch comparison from the witness's append was not
detected, because the old coordinator learns of the takeover from the promise that precedes any append on a new connection.

## Wrong guesses

- The author crash tests were expected to expose the lost cohort. They did not: the client's retry makes the new process
  follow the expert. It needed a test with no request after the restart.
- The gate first blocked in the prefetch call for the next round, after the selection had been read, so every script change
  took effect a round late.
- One contribution with coefficient 1 re-encodes exactly, so its remainder is the same all-zero blob for every expert. The
  garbage collection test took that for a missing blob, and the disk loss test needs two contributions to have a remainder.
- The first download test throttled the holders after the merge by restarting them. No throttled holder sent the blob,
  most likely because repair had moved the head meanwhile. The links are now shaped from the start.
- The clinics' `test.csv` made them load and refresh experts that no test had asked for, so in one run the readers of the
  upload slot test already had the version. The tracer cluster now has no test notes.
- A log line was the proof of a reconnection, but the clinic does not repeat an equal message. The tests now compare sockets.
- The weight check first used the deltas as submitted. A trainer repeats its tracer, so its `int4` error adds up over
  the rounds: 5 merges gave 0.34 tracer norms, and with the remainder exceeded the limit of 0.35. The check now uses the
  encoded deltas, as the protocol specifies, which leaves only the remainder and allows a limit of 0.2.
- The download test next used the author as its reader. Under `float32` the step of a merge of one contribution is that
  contribution, so the author downloaded nothing whenever it still had its copy. Another clinic now reads.

## Second reading of the changes since 0.1

A model that wrote none of them read every change to an existing fault test from 5fe5481 to ec01208, except those for P3.

| Change | Verdict |
|---|---|
| The compaction limits, `expert-bytes`, bugs at 1 in 16, the resumed bytes, clipping, the load rules, d8544d8, ca6b893 | Restored, as `restored-fault-tests.md` says. |
| e4863cc: 8 more contributions after a restart within an open round | Stricter than 0.1, looser than the original, and justified: a new process cannot know what it has trained. |
| 297523c: both kill times | The comparison of a suffix allowed extra leading rounds. It is an equality again. |
| No save without a majority: `?confirm=false`, and pages read until a 503 | The new check passed if the first page was refused. It now requires records. |
| The oracle's remainders, `read_replica_count`, the variants, hourly schedules, the ledger's end, proxy passwords | Stricter. The tolerance is unchanged. |
| Mapped blobs and checkpoints | The mechanism is gone. Its replacements test damage after a read, but nothing bounds a reader's memory, which `is_mapped` did. |
| Two tests of ledger damage expect a repair, not a stop or an empty witness | As strict: both require the whole history afterwards. |

Reading the fixes themselves found two faults:

| Bug | Fix | Test |
|---|---|---|
| SQLite reports a damaged length as `MemoryError`, so a real one deleted an intact blob or emptied a witness. | An integrity check decides. | `test_failed_allocation_drops_no_blob`, `test_failed_allocation_does_not_empty_the_witness` |
| A 404 or 409 was confirmed with the witnesses, but could rest on an uncommitted record. | It waits for the commit. | `test_refusal_does_not_reveal_an_uncommitted_record` |

On a real cluster, six orthogonal rank-16 deltas arrived at 16 to 18% in their own merge, and at 98.7 to 98.9% 50 merges later. The
figures were the same without a rollback, after two rollbacks and a wiped coordinator, and after the rollback to a release whose
holders had been wiped in turn. A first attempt through the API showed nothing, because API contributions are dense.

Still open: a rollback to a release closes later cohorts, and a rollback to a round does not reopen them. Refusing that second rollback
was rejected, because it would also forfeit the root lineages.

## Second reading of the round redesign

A model that wrote none of them read every change to an existing fault test from 2b74a18 to bee7b82. `tests/transport` has none.

| Change | Verdict |
|---|---|
| ad22aa0: the oracle checks conservation when a remainder is saved | As strict: same tolerance, and liveness requires the save. Five new `lowrank` mutations are detected. |
| ad22aa0: the durability rules cover packages and remainders | Stricter. |
| ad22aa0: no rollback to a round after one to a release | Looser than necessary, since that is refused only if cohorts changed. The other case is restored, and 4 of 12 seeds reach it. |
| ad22aa0: `no-step-remainder` patches `compute_version` | Under `lowrank` it was no longer a bug, so its test failed. `no-added-remainders` replaces it there; `dense` keeps it. |
| 43f3c50, 0d0da67: the transfer tests' cap, and counting from idle peers | As strict. Rates and bounds are unchanged. |
| 80f34d0: restart loops bypass the clinics' pacing | As strict for the coordinator. Loops with really empty disks now run only in simulation (`loop_all_crashes`). |
| 7d9bef7: blocked processes of 19 s and 40 s send no SYN | The byte bound is unchanged, but liveness is looser: after a long outage, a process that lives under a minute never connects. That is the product's new rule. |
| 3c342d8: abstention is bounded only on notes with a trained word | Looser, and chosen after the failure. The reason is sound, but nothing bounded the excluded notes. All notes are now bounded too, at 2% where it was 1%. |
| dc86951, e8a6593, 27e2ec9: moved helpers, the checker's harness, latencies that default to 0 | No assertion changed. |

The reader changed one more: `test_leaf_reducer_crash` waits for its contributions' third copies, without which the plan has no reducer.
The oracle also reports the retirement of a merged contribution as a P2 violation, where it raised `KeyError`.

## Third reading

| Change | Verdict |
|---|---|
| 3c342d8: all notes' abstentions are bounded at 2% | Only short rows exceeded 1%, at 1.4%. The other two data sets are back at 1%. The two-note rule justifies the rest: the model has no weight for any word of those notes. |
| 7d9bef7: processes of 19 s and 40 s send no SYN | Justified after a long outage, but the byte bound of both cases then checked nothing. They now also run from the start of an outage, and must send. A trial of that with one process of 7,200 s sent 430 packets, 20.6% of the allowance against the documented 20%: the first minutes' attempts were not reserved. |
| 62ecf78: fixtures for the prediction process | No assertion changed, but the test of the personal parts had lost its pause, and compared a model that was still training. Restored. |
| e91e549: a crash point is armed once the node is ready | As strict. The node must still exit at that point, and every check is unchanged. |
| f089a86: roots need 100 Mbps, not 1,000 | Looser without need: all 192 roots are hospitals. Restored. |
| e89cffb: at most 5 groups on a peer, not a load below 3 | Looser: the original required an even share, which is now 3, and the replacement margin stops at 5. Any two roots commit, so two roots of each lineage must now have at most the even share. "One at a time" had allowed two of three holders to change, and is exact again. |
| The launcher's report may lack round 1 | The original kill time still requires all five rounds. With a kill at time 0, only the killed process has the result of a round that it closed. The test now accepts the gap only if its successor did not close round 1. |
| Committed records are readable without a majority | Right: they never change, and only the ledger's end needs a confirmation. The original read all of them, and its replacement one page. It requires all again. |

The reader changed one more: `check_promises` replays the whole ledger through the history checker's rules, in place of its own rules for forks,
holders and repeated saves on one expert.

## Fourth reading

A model that wrote none of them read every change to an existing fault test or checker rule from 0830e3b to 4217adf.

| Change | Verdict |
|---|---|
| bac8789, 0ed14b9, 11a7000: the `exhaustive` marks | As strict in CI: `.ci/run` calls `make test-all`, which selects no marker, and no seed or case is gone. `make test` alone runs neither the mutation sweep nor `test_damaged_files.py`. |
| a1a8b4f: `meter_disagrees` compares a reading with the counts before and after it | Justified: an exact meter failed the old rule. The tolerance is unchanged and now covers every pair of samples. An error smaller than the traffic during a reading can pass in that sample. |
| db20456: the restart loops deduct the shared parts from the allowance | Looser: the timed loop passed without its fix. Restored with real shared parts, with which 0830e3b uses 127% of the allowance. |
| dd3e5ce: `check_promises` replays the ledger | Stricter. `fork`, `version_not_rising`, `too_few_holders` and `saved_twice` cover the removed assertions, for all experts. |
| cfb1e6c: a ledger copy is damaged once it has the batch | As strict. The wait is for a precondition, and no assertion changed. |
| 9b07e3d, 79f3ec0, 8c8cb25: all committed records, the missing round 1, `remainder_lost` | Stricter. |
| d411040: `measure_wipe_loop` moves | Its two cases keep their arguments and bounds. |
| The simulation's early handshakes and `callback_time_s` | As strict: no existing case sets `callback_time_s`. With the default `enrolled_at`, a handshake is early for only a tenth of the simulated time, so long postponements occur only in `test_recovery_bytes.py`. |
| 1529e1a, 8eea571, d0d7e3d, fb702d3, fbbe409: shared helpers and names | No assertion, limit or workload changed. |

Two experiments checked the fixes themselves, in the deterministic simulation. The cached deficits equalled a full scan after each of 10,000 flushes
of `lowrank` schedules, 3,043 of which had a deficit. And after a power loss with the built-in model's allowance and hourly rounds, the next round
included every contribution, but some sessions return later than at 0830e3b. Seconds from the restart until all have, one run each:

| Power loss of | 3 clinics, for 30 s | 6 clinics, for 900 s |
|---|---|---|
| All nodes | 4, before 4 | 64, before 64 |
| All nodes, and the active coordinator loses its disk | 8, before 4 | 127, before 64 |
| Both coordinators | 14, before 2 | 32, before 11 |

## Two later changes

Both were read by someone who had not written them.

| Change | Verdict |
|---|---|
| cfb1e6c waits until a ledger copy has the batch that the test damages | As strict: without the batch, the test could not inject its fault. |
| cb6327b gives the claim test's standby the invitation's cutoff | As strict: the assertions are unchanged, and a standby without it now refuses, which a new test checks. |
