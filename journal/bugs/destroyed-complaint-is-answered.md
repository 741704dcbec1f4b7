# A destroyed complaint was answered from the vital signs

**Found by.** A tester, which is a model.

**Symptom.** `#NAME?`, which a spreadsheet makes of `-chest pain`, and `?????? ???` got acuity 3.

**Cause.** They counted as an empty text, for which vital signs suffice.

**Fix.** They are unreadable text, so the model abstains.

**Test.** `tests/model/test_ignored.py`
