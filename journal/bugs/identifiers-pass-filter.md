# Identifiers passed the filter in common layouts

**Found by.** A tester, which is a model.

**Symptom.** `482913 CC:`, `MRN=482`, `DOB 14 03 57` and `221 high street` changed the probabilities.

**Cause.** Token classes do not tell `=` from other punctuation, or `CC:` from a unit, and knew streets only in title case.

**Fix.** `text/identifiers.py` matches these on the characters. A first address pattern also removed `22 high speed road` from a traffic
accident, hence its exclusions.

**Test.** `tests/text/test_layouts.py`
