# A spaced date and a bare domain passed the filter

**Found by.** A tester, which is a model.

**Symptom.** `14 / 03 / 57` was kept, and `stone.com` was corrected to `stone.coma`.

**Cause.** Dates were matched within one token, and web addresses only after a scheme or `www`.

**Fix.** Both are identifiers. A bare domain is recognised by the commonest suffixes.

**Cost.** Three small readings between slashes, such as `12 / 20 / 30`, are removed too.

**Test.** `tests/text/test_layouts.py`
