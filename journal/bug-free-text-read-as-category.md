# Short free text was read as a category

**Found by.** A tester, which is a model.

**Symptom.** A new phrase of trained words in a column `treatment` or `presentation` caused an abstention.

**Cause.** Only a column's name tells free text from categories, and these names were not listed.

**Failed attempt.** Sixteen more names counted as free text. A second tester trained `clinical concern` with `Low` and `High`, and the untrained
`Critical` got acuity 5. That is worse than an abstention, so the change was undone. Five clinics abstain on it again.

**Fix.** A clinic's own notes show how many values a column has. If at least 20 of its phrases, and a tenth of its cells, occur once, a new phrase of trained
words gets a label. The personal parts carry that, so a personal export agrees. On five clinics, `ice and splint` gets acuity 4, and `Critical` still abstains.

**Still open.** A shared export, a clinic with fewer phrases, a single word and a phrase with an untrained word still abstain. There, nothing tells free text from a new category.

**Test.** `tests/model/test_categories.py`
