# A takeover forgets absent clinics' example counts (open)

**Found by** a model, as a variant of [an earlier bug](bug-withdrawn-contributor.md).

**Symptom.** A clinic with 783 of an expert's 791 examples is paused, and the coordinator restarts. The other contributor's coefficient
is 1.0, and 0.091 without the restart (one cluster run each).

**Cause.** The expected counts come from `Intent` messages, which only the previous coordinator's memory had.

**Attempt.** Each lineage in the ledger state kept the round and count of trainers with a quarter or more of a recent merge's examples.
The coordinator used them for clinics that had sent it no `Intent`, and the cluster gave 0.091. It is not merged, because
`test_records_and_snapshot_give_the_same_state` failed, probably since a stored snapshot lacks the field. The fault schedules were not run,
and the larger snapshot's effect on the byte allowance was not measured.

**Test.** `tests/known_issues/test_takeover_example_counts.py`.
