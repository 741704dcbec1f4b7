# `model replace` moved an existing `neural` network to the kernels

**Found by** a model that tested the kernels, before their release. Any model change set `encoder_kernels`, and up to 2 of 253 labels changed at equal versions.

**Cause.** An option that the stored model lacks got a new network's default.

**Fix.** It is inherited as false, like `revision` and `ordinal_routed_experts`, unless the operator names it or another encoder.

**Test.** `tests/cli/test_inherited_options.py`.
