# The fingerprint's probe overwrote pretrained tensors

**Found by.** A tester, which is a model, while checking the fingerprint of a model's code.

**Symptom.** With `nn.Embedding.from_pretrained`, version 0 held the probe's values instead of the vectors.

**Cause.** That layer shares its storage with the factory, and the probe wrote into it.

**Fix.** The probe restores every tensor. Cost: a second copy of the module while a clinic loads it.

**Test.** `tests/model/pytorch/test_adapter.py`
