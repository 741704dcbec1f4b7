# Test notes were trained on

**Found by.** A tester, which is a model.

**Symptom.** With notes in both `train.csv` and `test.csv`, `evaluate` reported 74%, against 41% on unseen notes.

**Cause.** Duplicates were searched among training files and among test files, but not across them.

**Fix.** Such notes leave the training set, and are listed. A random sample has no runs, so it is detected by having far more of the unique
training notes than Good-Turing predicts. What was trained before the test file appeared stays trained.

**Test.** `tests/data/test_misread_files.py`
