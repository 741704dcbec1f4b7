# A constant global buffer made the PyTorch adapter refuse a model

**Found by.** A tester, which is a model.

**Symptom.** A `forward` that reads a registered buffer through its global variable, or calls `type_as(VECTORS)`, was refused. 0.1.0 accepted both.

**Cause.** [The check for reused tensors](bug-instances-share-tensors.md) counted every tensor argument as read, and every buffer as variable.

**Fix.** The argument of `to`, `type_as` and the like is no read. A buffer is refused only once its copy differs from the original, after a checkpoint
or training. Five clinics now train such a model and label 14 of 14 notes correctly.

**Cost.** If training changes that buffer, the refusal comes in the first round instead of at the start.

**Test.** `tests/model/pytorch/test_adapter.py`
