# An API delta is merged unclipped if the trainers miss their first round (open)

**Found by** a tester (a model) of [the earlier fix](bug-api-delta-skips-clipping.md).

**Symptom.** With the trainers paused, killed or cut off from their peers, a delta of norm 300 gets the coefficient 1.0 instead of 0.006.

**Cause.** A trainer that has withdrawn, or has sent no `Intent` or an empty one, does not count.

**Failed attempt.** The delta also waited if announced work was not merged, if an absent clinic had announced work before, or if every clinic with `is_training` was absent or
reported two live peers as unreachable. That gave 0.006 for paused and killed trainers, but 1.0 in one of two runs with cut-off ones. Over 30 tests then failed, and the run
timed out before it reported why, so it was undone. Probably the fault tests' idle scripted trainers kept their API deltas waiting.

**Test.** `tests/known_issues/test_absent_trainers.py`
