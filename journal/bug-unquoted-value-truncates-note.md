# An unquoted line break or comma truncated a note

**Found by.** A tester, which is a model.

**Symptom.** `sore throat`, then a line break or a comma, then `unresponsive` got acuity 5.

**Cause.** A short line was a row with omitted cells, an extra empty field was a trailing delimiter, and psql's marker was text.

**Fix.** psql's lines are joined; the rule's widths tell a marker from `pain+`. `SplitValueDetector` buffers a row, and refuses it if the next line does not
start like a row, or if it has more fields than the other rows and words follow its note. On a cluster, psql's table gets acuity 1 and the others are refused.

**Open.** Some split notes are byte for byte an accepted file: omitted cells after a first column of text, a footer after an empty line, or a trailing delimiter on
every row. No reader can tell them apart, and refusing them would refuse ordinary files.

**Cost.** An unknown footer or section title directly after an unquoted note is refused. A row of `id,label,text` took 11.2, 11.9 and 15.3 microseconds
against 6.6, 11.5 and 10.6, on a busy machine.

**Test.** `tests/data/test_split_values.py`, `tests/known_issues/test_unquoted_values.py`
