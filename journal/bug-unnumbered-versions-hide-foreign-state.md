# Unnumbered 0.1.0 versions hide another network's state

**Status.** Open.

**Found by.** A model's final check.

**Cause.** The first release stored no version numbers, and an unknown digest without a number is skipped. One equal version then lets another network's waiting delta be merged.

**Not fixed.** A clinic's own pruned version is unknown too, so counting it would discard valid deltas. It needs a lookup by digest in the history, which was not attempted.

**Test.** `tests/known_issues/test_restored_state.py`, an expected failure.
