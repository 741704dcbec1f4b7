# Repeated remarks outweighed an emergency

**Found by.** A tester, which is a model.

**Symptom.** Twelve lines of normal vital signs, or of `No change.`, turned acuity 1 into 4 or 5.

**Cause.** Every occurrence of a term added its weight.

**Fix.** A term counts once in a note, and an encoder reads a sentence once. An emergency term withholds a mild label in a note with over three times the mean number of terms. [note-reading.md](../note-reading.md) has the design and its cost.

**Test.** `tests/model/test_note_properties.py`
