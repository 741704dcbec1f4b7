# The rules for identifiers and escapes erased findings

**Found by.** A tester, which is a model, while checking the fix in `identifiers-pass-filter.md`.

**Symptom.** `HR of 150 sinus ST` became `HR of`, `cough and DOB 3 days` became `cough and days`, and `breathing\not responsive` lost
its negation.

**Cause.** `of` counted as the start of an address, and a measurement's label did not count against one. `DOB` always labelled a date.
The escape rule preferred the clinical word `ot` to `not`.

**Fix.** A number after a measurement's label, or before a finding, starts no address. `DOB` before a duration is a complaint. Function
words and negations outrank clinical words. Cost: an address whose first word is only a clinical term is left to the other rules.

**Test.** `tests/text/test_layouts.py`

**Failed attempt.** Any clinical word ended an address at first, which left `14 Red` of `14 Red Oak Drive`.
