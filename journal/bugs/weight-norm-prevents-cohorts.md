# Weight normalisation in PyTorch experts prevented cohorts

**Found by.** A tester, which is a model.

**Symptom.** With `weight_norm`, two groups with opposite labels had no split in 20 rounds, and 54% accuracy. A `forward` that evaluates unrouted
experts gave `invalid_output`.

**Cause.** An unloaded expert is all zeros, as all are for signatures, so the layer computed 0/0.

**Fix.** A probe at start finds such modules. In their evaluation, `UnloadedExpertMask` zeroes non-finite values that come from unloaded experts alone, or
from a division by them. Signatures then equal those of plain layers. Two cluster runs had 5 splits each, and 86.2% and 85.2%. A signature that is still not
finite is logged.

**Rejected, not run.** A small constant instead of zero: `spectral_norm` scales it back up. Zeroing every NaN: it would hide a real `invalid_output`.

**Cost.** One more forward pass at start, and a Python call per operation in these modules' evaluation; neither was timed.

**Later.** See `stacked-rows-escape-mask.md` and `cosine-divisor-escapes-mask.md` for what this mask missed.

**Test.** `tests/model/pytorch/test_normalised_weights.py`
