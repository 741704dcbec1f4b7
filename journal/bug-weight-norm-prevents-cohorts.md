# Weight normalisation in PyTorch experts prevented cohorts

**Found by.** A tester, which is a model.

**Symptom.** With `weight_norm`, two groups with opposite labels had no split in 20 rounds, and 54% accuracy. A `forward` that evaluates unrouted
experts gave `invalid_output`.

**Cause.** An unloaded expert is all zeros, as all are for signatures, so the layer computed 0/0.

**Fix.** A probe at start finds such modules. In their evaluation, `UnloadedExpertMask` zeroes non-finite values that come from unloaded experts alone, or
from a division by them. Signatures then equal those of plain layers. Two cluster runs had 5 splits each, and 86.2% and 85.2%. A signature that is still not
finite is logged.

**Rejected, not run.** A small constant instead of zero: `spectral_norm` scales it back up. Zeroing every NaN: it would hide a real `invalid_output`.

**Cost.** One more forward pass at start, and a Python call per operation in these modules' evaluation; neither was timed. A stacked tensor is masked only while
none of its experts is loaded, so a dense `forward` that normalises it can still abstain.

**Open.** A cosine layer's divisor, the product of the input's and the weight's norms, does not come from the expert alone, so it is not masked
(`tests/model/pytorch/test_unloaded_expert_mask.py`). No fix was tried.

**Test.** `tests/model/pytorch/test_normalised_weights.py`
