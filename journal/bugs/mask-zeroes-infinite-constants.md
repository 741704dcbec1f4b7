# The mask of unloaded experts zeroed a model's infinite constants

**Found by.** A tester, which is a model. The fix in `weight-norm-prevents-cohorts.md` caused it.

**Symptom.** A paused clinic's probabilities changed by 0.547 once it had loaded expert 0.

**Cause.** `weight.new_full(shape, -inf)` counted as computed from that expert.

**Fix.** `new_*` and `*_like` read no values, so their results are not masked.

**Later.** The mask missed a partly loaded stacked tensor; see `stacked-rows-escape-mask.md`.

**Test.** `tests/model/pytorch/test_unloaded_expert_mask.py`
