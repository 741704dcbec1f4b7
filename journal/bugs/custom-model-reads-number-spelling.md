# A custom model read `82.0` and `82` differently

**Found by.** A tester, which is a model.

**Symptom.** JSON doubles changed 107 of 500 labels of the PyTorch example, and its accuracy fell from 85% to 70%.

**Cause.** A custom model gets each cell as text, which was respelled only for exponents and four decimals.

**Fix.** Every number with a separator gets its shortest spelling. Cost: weights that were trained on `82.0` now see `82`.

**Test.** `tests/model/test_cells.py`
