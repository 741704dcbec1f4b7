# `very high pulse reading` got acuity 5, and `takes blood pressure pills` none

**Found by.** A tester, which is a model, as a regression of [the fix for deviations in words](deviation-in-words-gets-mild-label.md).

**Cause.** `reading` and `level` were skipped after every vital function, which left only harmless attributes. After `blood pressure` or `rate`, every unlisted word was doubtful. A denial also referred back past its own subject, as in `alert, pain gone`.

**Fix.** Those nouns are skipped only in the search for a deviation. After a pair or `rate`, only a listed deviation or a loss is doubtful. A symptom or a body part ends the search for a denial.

**Cost.** An unlisted deviation after a pair, such as `blood pressure through the floor`, gets a mild label, as in 0.5.0. It is a case of the known issue on indirect wordings.

**Test.** `tests/text/test_vital_functions.py`
