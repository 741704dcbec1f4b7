# An unquoted line break or comma truncated a note

**Found by.** A tester, which is a model.

**Symptom.** `sore throat`, then a line break or a comma, then `unresponsive` got acuity 5.

**Cause.** A short line was a row with omitted cells, an extra empty field was a trailing delimiter, and psql's marker was text.

**Fix.** See [row boundaries](../row-boundaries.md).
