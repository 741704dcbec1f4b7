# Witnesses that returned after `accept-loss` dropped the saves made since

**Found by** a tester (a model), on a cluster with nine witnesses. The consent started epoch 3, and a delta got 201. Three absent witnesses then returned with epoch 7, and epoch 8 adopted their log.

**Cause.** A recovery without a proof does not know the highest epoch, so its own can be lower than that of the log that the operator gives up.

**Fix.** The epoch after a consent is at least the Unix time in seconds, which epochs cannot outgrow. A fixed stride would fail at a second consent on the same old log.
Ranking logs by their last consent would need a new field in every witness's stored state.

**Cost.** The skipped epochs count as having taken the byte limiter's grants, so the consented epoch gets none, and nor does a takeover in the same period. That delay was not measured.
A consent after the start, which only clears the alarm, does not raise the epoch.

**Test.** `test_abandoned_log_with_later_epochs_does_not_replace_the_accepted_one` in `tests/deterministic/test_unproven_recovery.py`.
