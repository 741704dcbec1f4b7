# A surname that is a clinical word passed before a birth date

**Found by.** A tester, which is a model.

**Symptom.** `Stone, 14 / 03 / 57` kept `Stone`, as did `Stone, 14/03/57` and `Stone, MRN 12345`.

**Cause.** An age marked such a word as a name, but an identifier did not.

**Fix.** A full numeric date or a record label marks it too, unless it continues a capitalised phrase such as `Kidney Stone`.

**Cost.** `Burns, 14/03/24` may be a finding, so such a removal allows only an urgent label.

**Test.** `tests/text/test_layouts.py`
