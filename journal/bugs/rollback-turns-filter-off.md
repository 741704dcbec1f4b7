# A rollback turned off a filter that a model change had turned on

**Found by** a model that read the code. In a network founded with `--vocabulary none`, `rollback --release` restored that model, and names reached training again without a warning.

**Cause.** Only `model replace` checked the filter, although a rollback replaces the model too.

**Fix.** The rollback makes the same check. Keeping the filter on in the restored model was rejected, because the ledger drops the replaced model, and no clinic could tell that it ever had one.

**Cost.** That one change cannot be undone by a rollback. `promote` still serves the earlier release.

**Test.** `tests/coordinator/test_filter_rollback.py`.
