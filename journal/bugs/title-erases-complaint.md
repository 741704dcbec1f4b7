# A finding after `Dr` was erased as a name

**Found by.** A tester, which is a model.

**Symptom.** `sent by Dr chest pain` got acuity 3.

**Cause.** Any word after a title was removed.

**Fix.** `Dr` is a noun before a clinical term that is no name.

**Test.** `tests/text/test_layouts.py`

**Failed attempt.** The first fix kept any clinical term, and a second tester found `Dr Chin` in the model. The second kept
only words without the title's capital, and a third tester found `sent by dr syncope` erased. Now only terms of up to four letters need that
evidence. A removed emergency term allows only an urgent label.
