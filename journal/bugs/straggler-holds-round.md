# With a round interval, one busy clinic held the round

**Found by.** A tester, which is a model.

**Symptom.** Everyone waited for a clinic that encoded a new export, for up to 30 minutes with hourly rounds.

**Cause.** The straggler timer applied only once the next round was due.

**Fix.** 0.2.0 had already fixed it: the timer ignores the interval. With 36,809 new notes at one of 12 clinics, the others' round took 4.8 s with an
interval of 20 s, and at most 4.6 s without one.

**Cost.** A slow clinic misses more rounds.

**Test.** `test_last_clinics_get_twice_the_time_of_the_others_at_any_interval` in `tests/coordinator/test_round_tail.py`
