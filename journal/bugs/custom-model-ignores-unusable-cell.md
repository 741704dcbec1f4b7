# A custom model gave a reassuring label beside an unusable cell

**Found by.** A tester, which is a model.

**Symptom.** With a saturation of `98->64` or a heart rate of 1700, a PyTorch model gave acuity 4, and `ignored` was empty.

**Cause.** Only the packaged trainers reported such cells.

**Fix.** The filter, which every model passes, lists them. Only an urgent label is then given.

**Test.** `tests/model/test_ignored.py`
