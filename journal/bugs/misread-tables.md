# Ordinary tables were misread

**Found by.** A tester, which is a model.

**Symptom.** A wrapped header cell shifted every value, an unnamed index joined the note, stray quotes merged rows in `predict`, and
PostgreSQL's `\n` joined the next word.

**Cause.** The header was searched line by line, and with the first delimiter that matched. Only numeric identifiers revealed merged rows.
Escapes were not decoded; spelling correction hid that for some words.

**Fix.** The header is a CSV record, and a split into several columns wins. Any column of a regular format, or delimiters without a space,
reveals merged rows. Escapes are decoded for every input, unless the vocabulary shows a typed slash, as in `fever\nausea`. In a file of one
column, two stray quotes remain valid CSV for one multi-line note.

**Test.** `tests/data/test_misread_files.py`, `tests/text/test_layouts.py`
