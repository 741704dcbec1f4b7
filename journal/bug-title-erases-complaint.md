# A finding after `Dr` was erased as a name

**Found by.** A tester, which is a model.

**Symptom.** `sent by Dr chest pain` got acuity 3.

**Cause.** Any word after a title was removed.

**Fix.** `Dr` is a noun before a clinical term in lower case that is no name.

**Test.** `tests/text/test_layouts.py`

**Failed attempt.** The first fix kept any clinical term, and a second tester found `Dr Chin` in the model. The word must now lack the
title's capital, or precede `pain`. `Dr. Seizure` is removed, and allows only an urgent label.
