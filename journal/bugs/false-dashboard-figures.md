# The dashboard showed false figures

**Found by.** A tester, which is a model.

**Symptom.** "5 of 5 connected" with three frozen witnesses, the earlier accuracy after a rollback, no alarm without exports, and wrong totals after a takeover.

**Cause.** It counted open connections, and kept its figures only in the active coordinator's memory.

**Fix.** 0.2.0 had already fixed them; see [health reporting](../health-reporting.md).

**Test.** `tests/coordinator/dashboard/test_operator_steps.py` has a test on real processes for each.
