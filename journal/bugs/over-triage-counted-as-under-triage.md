# `evaluate` counted over-triage as under-triage

**Found by.** A tester, which is a model.

**Symptom.** With `--urgent-labels 2`, acuity 2 predicted as 1 gave a rate of 100%.

**Cause.** Only the listed labels were ranked.

**Fix.** All labels are ranked.

**Test.** `tests/model/test_evaluation.py`
