# The gate forgot that the first clinics had compared a release

**Found by.** A tester (a model), on a cluster.

**Symptom.** Only one clinic had test notes. `promote R --clinic` passed there, and `promote R` then failed with `not_evaluated`.

**Cause.** A clinic that serves a release is not asked again, and the new rule against uncompared releases counted only the present answers.

**Fix.** The ledger's state notes a release that has passed an unforced promotion's comparison. That counts while a named clinic still has it.

**Tests.** `tests/cli/test_release_gate.py`.
