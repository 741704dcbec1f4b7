# Alert rules fired late, for good, or never

**Found by.** A model's review of the source.

**Symptom.** `PeermoeRoundsStopped` needed 6 hours, and fired for good once a privacy budget was spent. No rule covered a disk fault, or rounds without a merge.

**Cause.** A range of 3 hours was followed by `for: 3h`. No test evaluated the rules.

**Fix.** A range of 10 minutes with `for: 2h50m`, the metrics `is_finished` and `last_round_merged_count`, and the rules `PeermoeNothingMerged` and `PeermoeDiskFault`.

A second tester found that the new rule fired in every private network, which trains no expert. The count there is now that of the shared step.

**Test.** `tests/coordinator/test_alerts.py` evaluates the rules with `promtool test rules`.
