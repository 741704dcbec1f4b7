# Merged cells dropped a workbook's values

**Found by.** A tester, which is a model.

**Symptom.** A pressure of 62 that was merged over two visits gave the second acuity 5.

**Cause.** Only a range's first cell has the value, and openpyxl's read-only mode omits the ranges.

**Fix.** The value fills the covered rows that have a value of their own. A merge that spreads one visit over rows, or one name over columns, is refused. On a
cluster both visits get acuity 1.

**Cost.** Another pass over the sheet: 53 to 63 microseconds a row, against 50 to 66.

**Test.** `tests/data/test_row_boundaries.py`
