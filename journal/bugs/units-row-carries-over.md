# A row of units carried over into the next export

**Found by.** A tester, which is a model.

**Symptom.** After an export in g/L, a concatenated one without a row of units had its glucose of 1.2 mmol/L read as g/L, and got acuity 5.

**Cause.** A repeated header kept the previous units. To clear them would misread a page header instead.

**Fix.** The file is refused, with the row and the column, if a later value depends on which is meant. On a cluster, both of the tester's files are refused.

**Cost.** A paged export with such a column needs its units on every page.

**Test.** `tests/data/test_auxiliary_rows.py`
