# Normalised rows of a stacked tensor caused abstentions

**Found by.** A tester, which is a model.

**Symptom.** A `forward` that divides each row of a `stacked_experts` tensor by its norm gave `invalid_output`.

**Cause.** The mask of unloaded experts tracked whole tensors, so it missed a partly loaded one.

**Fix.** `UnloadedElements` follows unloaded elements through selections, row-wise functions and products, and zeroes only their 0/0. It drops a mask whose elements
are not zero. A routed expert's own 0/0 still abstains. With a cluster's export of such a model, `predict` abstains under 0.2.1 and now answers.

**Rejected, not run.** Zeroing every division by zero would hide a real `invalid_output`. Filling unloaded rows would take their memory.

**Cost.** Further element-wise work per operation, only in modules that normalise their weights; not timed. After an operation that is not listed, the prediction still abstains.

**Test.** `tests/model/pytorch/test_unloaded_expert_mask.py`
