# A clock that was ahead took the next day's checkpoint

Suspected by a tester (a model), and reproduced in the coordinator's state machine. A round that closed with the clock one day ahead created tomorrow's checkpoint
with today's weights, and tomorrow got none.

The coordinator cannot tell which of two clock readings was wrong, so it deletes nothing. If a round after a day's checkpoint opened on an earlier day, that day gets a second one.

Test: `test_day_gets_its_own_checkpoint_after_a_clock_that_was_ahead` in `tests/coordinator/test_retention.py`.
