# The third final check

**Problem.** After the [second check](final-check-2.md) came packages, three equal roots, deferred remainders, plans that leave before their
commit, the release of surplus copies, confirmed reads, background moves, the prediction process and the approval gate. This check was made by a
model that had not written the nodes' code, apart from the fixes of findings 1 and 2.

## The new promises

Schedules are in `benchmarks/faults/directed`. "Load" means the two runs of [docs/faults.md](../docs/faults.md#under-load).

| Page | Promise | Checked by |
|---|---|---|
| protocol | A merge's inputs stay held and repaired until its remainder is saved | `wipe_all_disks_before_remainder` |
| protocol | An unsaved remainder, or one without a live holder, waits for a later merge and delays no round | `wipe_root_and_pause_other_before_remainder` |
| protocol | Remainders follow splits, releases and rollbacks, and enter each lineage once | `split_before_remainder`, `release_and_roll_back_before_remainder`, and a new rule at the end of every schedule with short rounds |
| protocol | No round opens while roots compute a remainder of 8 rounds ago | The ledger of a small run under load: **finding 1** |
| protocol | A merge is invisible before its record, and a contribution counts once, although plans leave early | `crash_coordinator_between_plan_and_commit` |
| protocol | A merge goes on without the head's holders | `pause_roots_across_rounds`; load |
| protocol | Discarding surplus copies leaves two of every released and retained version | `roll_back_after_wiping_all_holders`, `wipe_every_disk_after_promotion`, and each run's audit |
| protocol | A replaced coordinator confirms no read; a moved clinic's version rises; the byte limit | The earlier schedules; load |
| releases | Training, rollbacks, restarts and takeovers do not change `approved` | `wipe_every_disk_after_promotion`, `change_cohorts_after_promotion`; load |
| releases | Its version rises with every promotion, also of an older release; a promotion survives a takeover | `fail_nodes_during_promotions`; load |
| releases | An old disk brings back neither `latest` nor an earlier release, also with a prediction process | `restore_disks_from_before_promotions` |
| releases | Lost personal parts are fitted again exactly; new notes do not change `approved` | One run each of the built-in and the neural model (2 MB), at a clinic with ten copies of the network's notes |
| runbook | State directories need no backup | Reading: **finding 3** |

Two injected bugs show that the new rules can fail. A clinic that forgets its default channel fails `restore_disks_from_before_promotions`, and a
repair that skips merged contributions fails `wipe_all_disks_before_remainder`.

A first attempt at the window before a remainder failed its own assertion: blocked trainers keep a round open for only half a deadline, which was 15 s.
Those schedules now set a longer deadline.

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | Each new coordinator counted a remainder's age from its own start. With 24 clinics, back-to-back rounds and five takeovers, 27 rounds of remainders piled up, and no round opened for 47 s. No rule reported it; it was a gap in a log. | Fixed: the ledger's state has the merge's round, and the oldest start first. `tests/coordinator/test_remainder_takeover.py` |
| 2 | After a promotion, `peermoe check` reported `uncommitted_version` and `went_backwards` for correct answers. | Fixed: it reads `latest`. `tests/checker/test_command.py` |
| 3 | The approved personal parts exist only on the clinic's disk. Once its notes have changed, one lost disk makes its default channel answer 503 until an operator acts. | **Open.** No answer is wrong. The runbook now lists `state/releases` in the backup. |
| 4 | `wipe_root_after_its_report` failed on 0d72486, because the first round had saved nothing. | Already fixed by 96e74b2. The first round lacked contributions in 70 of 125 cold starts on 0d72486, and in none of 152 on 02ad950. |
| 5 | `P3 meter_disagrees` fired in one epoch of each 300 s run, and of the 75 s low-rank run. The meter missed 9.6 of 54, 4.0 of 27 and 2.5 of 16 MB. The first two gaps arose within 2 s of the epoch's first sample, and the third mostly during a one-way partition. Handshakes and packets that belong to no session are a guess at the cause. | **Open.** The rule is unchanged. The outside count stayed below 12% of the allowance. |
| 6 | One transfer failed with "dictionary changed size during iteration" in `WeightStore.find_expert`. The node kept running. | **Open** on the checked commit. |
| 7 | With 1,000 clinics, the round that contained two one-way partitions and two power losses of all clinics took 144 s. The first epoch after the power loss of all machines began 46 s after their restart. The second check's longest round took 41 s, and it closed 33 and 52 rounds against 20 and 22. | **Open**, and not diagnosed. |

## Result

Commit 7df3d0f, whose `src` tree is `916a03bcb52a3a5332718332100b5cf83f0928b0`, passed all 97 directed schedules. Both runs under load were made
with 75 s and with 300 s of faults, the latter with the second check's power losses and partitions. `peermoe check`, `peermoe audit` and the rules on
approved answers found no violation. The hosts' records **failed** with findings 5 and 6.

## Not covered

- Hosts skipped about eight of the default run's faults and two of the low-rank run's, because they could not look up the targets within 3 s.
- Trainers' factors are checked in the served weights only by the directed schedules' rank-1 tracers. A deferred remainder's content is not.
- The neural model, 20 MB experts, shaped links and full disks under load; the pace of repair; the runbook's upgrade and enrolment procedures.
- The simulation has no promotions, and `evaluate --fleet` met no fault while it ran.
- P3 is judged for each epoch, so the bytes of a round that spans a takeover are not added up.

After this check, the traceback in `serving/weights.py` was addressed by iterating over a copy of the dictionary. No test reproduces that race.
Findings 5 and 7 are diagnosed in [byte-meter.md](byte-meter.md) and [recovery-time.md](recovery-time.md).
