# `un-responsive` became `responsive`

**Found by.** A tester, which is a model.

**Symptom.** The note got acuity 3 instead of 1.

**Cause.** The filter removed `un` as a name.

**Fix.** The prefix is joined to the next word if the result is in the vocabulary.

**Test.** `tests/text/test_layouts.py`
