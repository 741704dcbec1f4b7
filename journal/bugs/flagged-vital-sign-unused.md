# A flag or a line break hid a vital sign in the text

**Found by.** A tester, which is a model.

**Symptom.** `Pulse (!) 170`, `HR | 170` and `heart_rate 170` got a mild label, with nothing in `ignored`.

**Cause.** Only a few listed characters could stand between a label and its value.

**Fix.** Any symbol or flag can. Across the end of a clause, the number must stand alone. A table is read by its header. A critical value further
into the clause of a label is listed as unreadable. That applies only to predictions, because the distance depends on the length of names.

**Cost.** The cells of 10,148 generated and real notes are unchanged.

**Test.** `tests/model/test_cells.py`, `tests/model/test_ignored.py`

**Regression and variants.** A second tester found that `170 HR, 80 SpO2` gave a heart rate of 80, and that a reference range, a time or a first
row hid the critical value. Labels after their values and further rows are now read, and a critical number after other numbers is listed as unreadable.
Reading the mentions of those notes takes 2.4 s instead of 1.8 s (one run).
