# A visit was dropped as a totals row

**Found by.** A tester, which is a model.

**Symptom.** `predict --input` printed nothing for `Total,"fall, unresponsive"` or `Sum,54yo chest pain`. Training skipped them too.

**Cause.** `Total` in the first cell sufficed, and a note that starts with a digit was taken for a count.

**Fix.** The text of a totals row must be empty or a count. `predict` names each one on stderr.

**Cost.** A totals row with other prose in the text column is read as a visit.

**Test.** `tests/data/test_auxiliary_rows.py`
