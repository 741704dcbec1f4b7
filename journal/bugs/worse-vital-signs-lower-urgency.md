# Worse vital signs got a milder label

**Found by.** A tester, which is a model.

**Symptom.** Without declared columns, chest pain with `BP 82/50 SpO2 87%` got acuity 2, and with `BP 60/30 SpO2 65%` acuity 3. A cough with `SpO2 60%` got 5.

**Cause.** A number was hashed into unordered bins, so an untrained bin carried no evidence. Thresholds and the check for untrained values ran only for columns.

**Fix.** Vital signs move to implicit columns with cumulative levels, and the label is monotonic in each. A stored model keeps its terms, and withholds a mild label beside an untrained critical value. [note-reading.md](../note-reading.md) has the design and its cost.

**Test.** `tests/model/test_note_properties.py`, `tests/model/builtin/test_implicit_cells.py`
