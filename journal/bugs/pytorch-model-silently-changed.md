# Clinics ran another PyTorch model than the declared one

Found by a model tester, in two ways. A checkpoint's personal tensors were replaced by random ones, so a pretrained module fell from 100% to 79% at a clinic, and to 35% in the shared export.
Expert tensors that shared a storage were untied, and 48 of 200 labels differed from the declared module's.

**Cause.** Personal tensors never travel, so each clinic starts them from `create_module`. Unloading an expert gives each of its tensors a new storage.

**Fix.** Creating a network or replacing its model refuses both, and says how to declare the model. A checkpoint may omit the personal tensors. Aliases are found by their effect, as other logits
once the storages are separated, because `spectral_norm` has a harmless one. An existing network has trained on what its clinics run, so it starts as before.

The first version separated them by setting them to zero. A second tester found that it then refused every expert with a Boolean or integer tensor, which the probe does not refill.

Sending the checkpoint's personal tensors as public initial values would break the rule that no tensor under a `personal` pattern leaves its machine.

**Test.** `tests/model/pytorch/test_new_network.py`.
