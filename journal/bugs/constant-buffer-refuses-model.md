# A constant global buffer made the PyTorch adapter refuse a model

**Found by.** A tester, which is a model.

**Symptom.** A `forward` that reads a registered buffer through its global variable, or calls `type_as(VECTORS)`, was refused. 0.1.0 accepted both.

**Cause.** [The check for reused tensors](instances-share-tensors.md) counted every tensor argument as read, and every buffer as variable.

**Fix.** The argument of `to`, `type_as` and the like is no read. It costs nothing.

**Failed attempts.** A buffer was refused only once a checkpoint or training had changed it. A second tester upgraded a 0.1.0 network whose checkpoint
had filled the buffer: `forward` ignored the loaded values, and all 15 notes got acuity 4. With a comparison at every load too, a clinic without
the checkpoint started but answered no prediction. Both were undone.

**Second fix.** No proof that the buffer is constant is needed. While an instance runs, each operation on the original gets that instance's copy instead, so
loaded values are read and writes stay in the instance. The second tester's upgraded network and its export now give all 15 labels of 0.1.0.

**Cost.** One Python call for each operation, only in such a model. A reused parameter, a slice taken outside `forward`, and a buffer that `encode_texts` reads
are still refused: the last runs for no particular instance. Three tests that required the refusal now require the answers of the same model without a global.

**Test.** `tests/model/pytorch/test_adapter.py`
