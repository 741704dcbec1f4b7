# Slow clinics download whole experts

**Found by.** A tester, which is a model.

**Symptom.** While cohorts split, rounds closed with 93% of the rural contributions. After a rollback, a rural clinic served the withdrawn model for minutes.

**Cause.** Moves, rollbacks and absences of over 16 merges downloaded dense experts.

**Partly fixed.** [Moves are prefetched](../background-moves.md), versions travel as [packages](../packages.md), and a clinic answers 503 instead of
serving withdrawn weights. The full-size runs merged 99% of each tier's contributions.

**Open.** With synthetic 4 MB experts, the peers still sent 18 and 20 times the bytes of the steps after 15 and 17 missed rounds, and 13 times after a
rollback by one round. Those counts include all their traffic. A later run sent 3.0 times the steps after 15 missed rounds, where the packages were 2.3 times the steps. It was
stopped before the other two cases. No fix was attempted. A longer list of missed steps would cost the server about 270 bytes for each step and clinic (calculated).

**Test.** `test_download_after_an_absence_is_proportional_to_the_missed_steps` in `tests/known_issues/test_slow_downlinks.py`, an expected failure
