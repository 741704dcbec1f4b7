# An unquoted line break or comma truncated a note

**Found by.** A tester, which is a model.

**Symptom.** `sore throat`, then a line break or a comma, then `unresponsive` got acuity 5.

**Cause.** A short line was a row with omitted cells, an extra empty field was a trailing delimiter, and psql's marker was text.

**Fix.** psql's lines are joined; the rule's widths tell a marker from `pain+`. `SplitValueDetector` buffers a row, and refuses it if the next line does not
start like a row, or if it has more fields than the other rows and words follow its note. On a cluster, psql's table gets acuity 1 and the others are refused.

**Open.** Some split notes are byte for byte an accepted file: omitted cells after a first column of text, a footer after an empty line, or a trailing delimiter on
every row. No reader can tell them apart, and refusing them would refuse ordinary files. Each file of the expected failure has two authors:

| File | One means | The other, by `docs/data.md`, means |
|---|---|---|
| `text,label`, `cough`, `limp,1` | One note of two lines | An unlabelled visit with an omitted cell, and a labelled one |
| `id,text`, `17,cough`, an empty line, `limp` | One note of three lines | A visit, and a footer or a row with omitted cells |
| `text,comment`, `cough,limp,` | The note `cough,limp` without a comment | The comment `limp`, and a trailing delimiter |

**Cost.** An unknown footer or section title directly after an unquoted note is refused. A row of `id,label,text` took 11.2, 11.9 and 15.3 microseconds
against 6.6, 11.5 and 10.6, on a busy machine.

**Test.** `tests/data/test_split_values.py`, `tests/known_issues/test_unquoted_values.py`
