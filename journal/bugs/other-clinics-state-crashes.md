# A start on another clinic's backup ended in a traceback

**Found by.** A tester, which is a model.

**Symptom.** A `ValidationError` without a cause that an operator could act on.

**Cause.** The clinic read a holder's norm as its own declaration.

**Fix.** Contributions that were stored in another role than this clinic's end the start with an error. A directory without any is harmless.

**Test.** `tests/clinic/test_holder.py`
