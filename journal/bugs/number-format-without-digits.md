# A number format without digits dropped the value

**Found by.** A tester, which is a model.

**Symptom.** A pressure of 62 in the format `[Red][<90];[Black]` was empty, and gave acuity 5.

**Cause.** A section without placeholders gave only its literal text.

**Fix.** Unless that text has a letter or digit, the number is read as `General`. An explicitly empty section for zero still hides it, because that is how a
formula that refers to an empty cell is blanked. On a cluster the visit gets acuity 1.

**Test.** `tests/data/test_workbook.py`
