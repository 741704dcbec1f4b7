# Markup and struck-out text were read as words

**Found by.** A tester, which is a model.

**Symptom.** An empty `<head></head>` was read as the word `head`. A struck-out `no` denied a seizure, in every format but RTF.

**Cause.** A regular expression removed a fixed list of tags, and kept the text of every element.

**Fix.** The standard library parses HTML. Hidden and struck-out text is dropped from HTML, including simple style sheet rules, and from Markdown, BBCode, terminal output, Unicode overlays and workbooks. [note-reading.md](../note-reading.md) has the design and its cost.

**Test.** `tests/text/test_markup.py`, `tests/model/test_note_properties.py`
