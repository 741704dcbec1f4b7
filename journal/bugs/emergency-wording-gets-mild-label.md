# An emergency in an unlisted wording got acuity 5

**Found by.** A tester, which is a model.

**Symptom.** `pulse absent`, `can not breathe`, `throat is closing`, and `not breathing` with a line break between its words.

**Cause.** Only exact phrases of a list were checked, and a negated word never counted as untrained.

**Fix.** Any statement about airway, breathing, circulation or consciousness must be trained or plainly harmless, or a mild label is withheld. An incomplete line is joined to the next. [note-reading.md](../note-reading.md) has the design and its cost.

**Test.** `tests/model/test_note_properties.py`, `tests/text/test_line_breaks.py`
