# Short free text was read as a category

**Found by.** A tester, which is a model.

**Symptom.** A new phrase of trained words in a column `treatment` or `presentation` caused an abstention.

**Cause.** Only a column's name tells free text from categories, and these names were not listed.

**Fix.** Sixteen more names count, but only as the last word: `treatment area` and `mode of presentation` still have categories.

**Cost.** If such a column does hold categories, a new one is checked only as the complaint's words are.

**Still open.** Other names, such as `first aid`. The hashed term frequencies do not show how many values a column has.

**Test.** `tests/model/test_categories.py`
