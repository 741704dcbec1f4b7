# Numeric codes in the free text were binned as measurements

**Found by.** A tester, which is a model.

**Symptom.** With the codes in the vocabulary, 3 of 12 got the label of another code.

**Cause.** Neighbouring codes such as `780.39` and `780.52` share all their bins.

**Fix.** A numeric code that the vocabulary lists gets one exact term, like a cell of a code column, and an untrained one withholds a mild label. Without a vocabulary, that applies to six or more digits and to the form `780.39`. [note-reading.md](../note-reading.md) has the design and its cost.

**Test.** `tests/model/builtin/test_implicit_cells.py`
