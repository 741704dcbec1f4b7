# A refused test file let its visits train, and a title became the header

**Found by.** A tester (a model).

**Symptom.** After a restart with `test.csv` in another encoding, 500 notes trained instead of 400. `predict --input` took a title with the text column's name for the header, and each whole row for a note.

**Cause.** Only files that had been read were compared. One name is a complete header of a table with one column.

**Fix.** A starting clinic uses no training note until its test files are read. Keeping a copy of the last valid file was rejected, because it would be one more store of notes to erase. A line with only the name is a title if a wider table with that column follows.

**Cost.** Such a clinic does not train until the file is corrected or removed.

**Tests.** `tests/data/test_export_errors.py`, `tests/data/test_title_rows.py`.
