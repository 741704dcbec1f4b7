# A network from an export answered unfitted before its first round

**Found by.** A tester (a model).

**Symptom.** After `init --from-export` and `pause`, a clinic was ready and had 62 of 119 notes right, against 64 with the same weights and notes before.

**Cause.** `Training._needs_fit` took version 0 for untrained weights, but a restored network's trained weights have that number too.

**Fix.** It also reads the genesis's `is_restored`, which an earlier analysis had overlooked.

**Cost.** In a restored network, a clinic is ready one fit later, and PyTorch trains its first round with fitted personal parts.

**Test.** `tests/clinic/test_initial_personalisation.py`. The tester's cluster now has 64 of 119 right, before and after a restart.
