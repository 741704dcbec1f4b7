# A finding after `Dr` was erased as a name

**Found by.** A tester, which is a model.

**Symptom.** `sent by Dr chest pain` got acuity 3.

**Cause.** Any word after a title was removed.

**Fix.** `Dr` is a noun before a clinical term that is no name, or a rare one in lower case. Cost: such a rare surname in lower case passes.

**Test.** `tests/text/test_layouts.py`
