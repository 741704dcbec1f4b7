# A zero that a conditional number format hides was read as 0

**Found by.** A tester, which is a model.

**Symptom.** Under `[>0]0;""`, a cell that displays nothing was the measurement 0.

**Cause.** Only an empty third section or `[=0]` counted as hiding a zero (`bug-number-format-without-digits.md`).

**Fix.** So does an empty section with `[<=0]`, or after `[>0]` or `[<>0]`. Other hidden numbers are still read. No cost is known.

**Test.** `tests/data/test_workbook.py`
