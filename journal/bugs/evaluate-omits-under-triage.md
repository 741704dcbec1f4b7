# `evaluate` omitted under-triage after an appended label

**Found by.** A tester, which is a model.

**Symptom.** After `model replace --labels 1,2,3,4,5,direct`, `under_triage_rate` was null.

**Cause.** The command derived the urgent labels from the list of labels, instead of asking the model.

**Fix.** `/v1/schema` has `urgent_indices`, and the command uses those, or those of an export.

**Test.** `tests/cli/test_model_lifecycle.py`
