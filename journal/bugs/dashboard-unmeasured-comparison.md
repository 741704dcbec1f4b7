# The dashboard stated comparisons that no clinic had made

**Found by.** A tester, which is a model.

**Symptom.** After a promotion and a rollback during a pause, the page said "the newest model is worse at 0", and it was worse at all 8 clinics. A clinic that had missed ten rounds showed "52% → 52%"; the newest model had 30%.
Broken exports got the badge "training stopped" while rounds merged. Exactly 2 points counted as over 2, and the Releases table broke names on a phone.

**Cause.** A missing comparison counted as not worse, and a comparison had no round. Every alarm had one badge. 0.52 - 0.5 exceeds 0.02 in floating point.

**Fix.** A comparison has its round and its promotion's version, and is current, outdated or missing. Only current ones are counted, with their number. An alarm that does not stop rounds has the badge "action required".
The `mean_*` metrics had the same fault, and now omit scores from before a rollback. A model change was listed as "Rolled back", and now has its own event.

**Test.** `test_comparison_*` and `test_alarm_says_that_every_export_is_broken` in `tests/coordinator/dashboard/test_operator_steps.py`, `test_narrow_releases_table_breaks_no_name`, and `test_history.py`.

**Cost.** One integer in each clinic's report of a round.
