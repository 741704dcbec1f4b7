# An API delta is merged unclipped if the trainers miss their first round

**Found by** a tester (a model) of [the earlier fix](api-delta-skips-clipping.md).

**Symptom.** With the trainers paused, killed or cut off from their peers, a delta of norm 300 gets the coefficient 1.0 instead of 0.006.

**Cause.** A trainer that has withdrawn, or has sent no `Intent` or an empty one, does not count.

**Failed attempt.** The delta also waited if announced work was not merged, if an absent clinic had announced work before, or if every clinic with `is_training` was absent or
reported two live peers as unreachable. That gave 0.006 for paused and killed trainers, but 1.0 in one of two runs with cut-off ones. Over 30 tests then failed, and the run
timed out before it reported why, so it was undone. Probably the fault tests' idle scripted trainers kept their API deltas waiting.

**Fix.** Only clinics whose `Health` has `is_training` and notes count. The delta waits if one of them routes notes to an expert and has announced work to this coordinator,
or if all are absent and one has never sent an `Intent`. It does not wait after a merge by trainers that left no norm history, or for a trainer whose own API deltas have used its identities.
On a cluster, one run each: 0.006 with paused and with killed trainers, 0.0002 with cut-off ones, and 0.0004 with all links cut.

**Cost.** While every such trainer is absent or fails before the first merge, API deltas stay saved but unmerged.

**Second fix.** This evidence was in memory, so a takeover lost it. The record `trainers_changed` now stores it, on a change, before a round's records or an API delta's save.
Writing it once a second failed `test_paused_coordinator_wakes_after_a_takeover`, because an idle ledger then changed.
With the coordinator restarted during the fault, one cluster run each gave 0.006 with paused trainers and 0.0001 with cut-off ones. A restart no longer ends the wait.

**Third fix.** Three cases remained.

| Case | Fix | Cost |
|---|---|---|
| A trainer fails before its `Welcome`, so it sends no `Health`. | `Hello.has_training_notes` is recorded with the join. | One small record for each trainer. A clinic of 0.2.0 omits the field. |
| A trainer has never had the initial model. | Only [a successful selection](isolated-trainer-loses-share.md) shows that it has too few notes. | |
| The run has no training round left. | No round opens for the delta, unless the limit is 0. | It stays saved but unmerged until another run. |

A clinic that has never joined with notes is no trainer.

**Test.** `tests/coordinator/test_first_norm_history.py`.
