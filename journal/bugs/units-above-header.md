# A row of units above the header was ignored

**Found by.** A tester, which is a model.

**Symptom.** An age of 20 under `days` was 20 years, and gave acuity 5.

**Cause.** Every row above the header was a title.

**Fix.** The last non-empty row above a header declares units if one of them suits its column. Units below the header take precedence. On a cluster the visit
gets acuity 1.

**Test.** `tests/data/test_row_boundaries.py`

**Later regressions.** A further tester found that a title such as `Week 1-4` became the unit of `age`, and that `yyyy-mm-dd` beside `days` hid that unit. Above the header, only a bare unit counts now, and a date format is no caption.
