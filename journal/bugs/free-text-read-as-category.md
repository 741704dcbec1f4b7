# Short free text was read as a category

**Found by.** A tester, which is a model.

**Symptom.** A new phrase of trained words in a column `treatment` or `presentation` caused an abstention.

**Cause.** Only a column's name tells free text from categories, and these names were not listed.

**Failed attempt.** Sixteen more names counted as free text. A second tester trained `clinical concern` with `Low` and `High`, and the untrained
`Critical` got acuity 5. That is worse than an abstention, so the change was undone. Five clinics abstain on it again.

**Second failed attempt.** A column counted as free text if 20 of a clinic's phrases, and a tenth of its cells, occurred once. A third tester added typed
remarks to a pick list of mental states, and the untrained `responsive to pain only` got acuity 4. That change was undone too.

**Still open.** Neither such a name nor the hashed term frequencies show how many values a column has.

**Test.** `tests/model/test_categories.py`
