# JSON `true` was read as not recorded

**Found by.** A tester, which is a model.

**Symptom.** A record with `true` got the answer for `null`, and the same row in a CSV file got acuity 2.

**Cause.** The value became `True`, which the filter removed as a surname.

**Fix.** A Boolean becomes `TRUE` or `FALSE`, as a workbook's already did, and `True` is a category. A flag in another spelling than the
training notes' (`Yes` or `1` for `TRUE`) had no effect either. It is now listed under `untrained_words`, and allows only an urgent label.
Mapping all spellings to one would have changed the inputs of trained models.

**Test.** `tests/model/test_categories.py`
