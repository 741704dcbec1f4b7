# A spreadsheet's error in a cell was read as not recorded

**Found by.** A tester, which is a model.

**Symptom.** `#VALUE!` as a heart rate allowed a mild label, with nothing in `ignored`.

**Cause.** Only the free text was checked for such errors.

**Fix.** The cell is an `unreadable_value`. `#N/A` still means no value.

**Cost.** Such rows get only urgent labels.

**Test.** `tests/model/test_ignored.py`
