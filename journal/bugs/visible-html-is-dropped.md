# Visible HTML text was dropped

**Found by.** A tester, which is a model.

**Symptom.** Findings under `@media print`, an overriding rule, a reset font size or the SOAP tag `<S>` were dropped without a report.

**Cause.** Any hiding rule applied unconditionally, and to all descendants.

**Fix.** `text/style_sheet.py` tracks each property. A conditional rule hides nothing, a rule that may show the text wins, and a child can reset an inherited property. Beside `<O>` or `<A>`, `<S>` is a section.
This is no full cascade, so text that a browser hides by a later or a more specific rule can be read.

**Test.** `tests/text/test_markup.py`
