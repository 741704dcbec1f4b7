# A flag or a line break hid a vital sign in the text

**Found by.** A tester, which is a model.

**Symptom.** `Pulse (!) 170`, `HR | 170` and `heart_rate 170` got a mild label, with nothing in `ignored`.

**Cause.** Only a few listed characters could stand between a label and its value.

**Fix.** Any symbol or flag can. Across the end of a clause, the number must stand alone. A table is read by its header. A critical value further
into the clause of a label is listed as unreadable. That applies only to predictions, because the distance depends on the length of names.

**Cost.** The cells of 10,148 generated and real notes are unchanged.

**Test.** `tests/model/test_cells.py`, `tests/model/test_ignored.py`
