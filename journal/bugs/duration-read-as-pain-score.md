# A duration was read as a pain score

**Found by.** A tester, which is a model.

**Symptom.** `chest pain 2 hours` got pain score 2, and lost the word `pain`.

**Cause.** Any number after a column's name filled that column.

**Fix.** The reader of mentions in `model/columns/mentions.py` had already fixed it, and the tester's case passes.

**Test.** `test_other_numbers_stay_in_the_text` in `tests/model/test_cells.py`
