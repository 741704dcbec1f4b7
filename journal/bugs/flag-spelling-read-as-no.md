# Other spellings of a flag were read as no

**Found by.** A tester, which is a model.

**Symptom.** With `Y` in the notes, `X`, `Checked`, `1 - Yes` and -1 got a mild label.

**Cause.** Only five spellings were checked against the training notes.

**Fix.** The term frequencies show whether a column holds flags. There, any untrained cell but a denial withholds a mild label, and so does a denial
where most notes affirm the column. A category without a trained word does too.

**Cost.** More abstentions on new categories; not measured.

**Test.** `tests/model/test_categories.py`

**Variant.** A second tester found that `Yes, last dose this morning` was too long to count as a flag. In a column of flags, any length now counts.
