# A finding before a record label was removed silently

**Found by.** A tester, which is a model.

**Symptom.** `Fall this morning. Burns, MRN 482193` got acuity 4.

**Cause.** [The removal of such a surname](surname-before-birth-date.md) counted as ambiguous only before an unlabelled date.

**Fix.** It always does. On five clinics, none of the four notes is now under-triaged.

**Cost.** `Stone, MRN 12345, cough` gets no mild label.

**Test.** `tests/text/test_layouts.py`
