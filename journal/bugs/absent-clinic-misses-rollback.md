# A clinic that missed a rollback and the next merge never noticed the rollback

**Found by.** A tester (a model), on a cluster with a custom model whose personal parts advance by gradient steps.

**Symptom.** The clinic kept the personal parts that it had fitted to the withdrawn weights, and answered acuity 5 instead of 2.

**Cause.** A clinic inferred a rollback from a head without a step. One merge erased that sign, and a rollback of only the shared parts, or into another cohort, never had it.

**Fix.** Every head has `rollback_version`, from the ledger. The tester's script now gets 2.

**Cost.** One to three bytes a head. A clinic that misses a rollback to its own weights, and a merge after it, fits its personal parts again needlessly.

**Tests.** `tests/serving/test_consistent_reads.py`, `tests/coordinator/test_rollback_heads.py`.
