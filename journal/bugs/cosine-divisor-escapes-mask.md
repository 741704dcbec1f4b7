# Cosine layers in experts prevented cohorts

**Found by.** A tester, which is a model.

**Symptom.** An expert that divides by the product of its input's and its weight's norms had NaN signatures. A product with `ones_like(weight)` escaped the mask too.

**Cause.** Only tensors that were computed from unloaded experts alone were masked.

**Fix.** A product with an unloaded element is one too. `stacked-rows-escape-mask.md` has the mechanism, its cost and the run, whose model had such layers.

**Test.** `tests/model/pytorch/test_unloaded_expert_mask.py`
