# A description in a row of units became every cell's unit

**Found by.** A tester, which is a model. The fix in `units-row-skips-cells.md` caused it.

**Symptom.** Under `months or years`, the age 2 was two months. `age in years` and `mg%` withheld a whole file's labels. `2M` under `years` was two years.

**Cause.** An unknown spelling was appended as it was. The cell reader accepts a leading known unit, and refuses one after another word.

**Fix.** Neutral words are removed, and the rest must be empty or one unit. Anything else makes the cells an `incompatible_unit`. `2M` is unreadable, except under `months`.

**Rejected, not run.** Taking the only unit in any description would misread `months for infants`.

**Cost.** A description with an unlisted word still withholds mild labels.

**Test.** `tests/data/test_auxiliary_rows.py`
