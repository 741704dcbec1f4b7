# A takeover forgets absent clinics' example counts (open)

**Found by** a model, as a variant of [an earlier bug](bug-withdrawn-contributor.md).

**Symptom.** A clinic with 783 of an expert's 791 examples is paused, and the coordinator restarts. The other contributor's coefficient
is 1.0, and 0.091 without the restart (one cluster run each).

**Cause.** The expected counts come from `Intent` messages, which only the previous coordinator's memory had.

**Test.** `tests/known_issues/test_takeover_example_counts.py`.
