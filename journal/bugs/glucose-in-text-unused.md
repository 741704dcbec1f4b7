# A glucose value in the text could not replace a normal cell

**Found by.** A tester, which is a model.

**Symptom.** `BG 32` beside a normal glucose cell got acuity 3, and 2 with `mg/dL`.

**Cause.** A value without a unit never counted as abnormal.

**Fix.** It counts in the plausible unit in which it is least abnormal.

**Test.** `tests/model/test_cells.py`
