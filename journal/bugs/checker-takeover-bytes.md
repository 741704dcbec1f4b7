# The checker did not sum a round's bytes across a takeover

**Found by** a model that reviewed 0.1.0. Such a round could exceed the allowance without a violation, and a standby's bytes were not counted.

**Cause.** `check_traffic` grouped the samples by epoch, and each sample had only the active coordinator's count.

**Fix.** Rounds are summed over their epochs. With `--count-bytes`, one more counter covers all coordinators, the time of the takeover included.

**Test.** `tests/checker/test_takeover_bytes.py`.
