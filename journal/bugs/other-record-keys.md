# A record's other keys were not ignored

**Found by.** A tester, which is a model.

**Symptom.** A null `o2sat%` replaced `o2sat`, and a list under an unrelated key failed the request.

**Cause.** The last key with the same normalised name won, and every value was validated.

**Fix.** The exact name wins, and other spellings must agree. Only the columns' values are decoded.

**Test.** `tests/data/test_misread_files.py`, `tests/serving/test_request_body.py`
