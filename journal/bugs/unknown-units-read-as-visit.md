# A row of unknown units was read as a visit

**Found by.** A tester, which is a model. The model that fixed it found the variant with a caption.

**Symptom.** Under `,Tage` or `string,days`, the age 20 was 20 years, and got acuity 5.

**Cause.** A row of units needed one known unit, and an empty or known cell in the text's column.

**Fix.** A first row without a note or a number is a row of units if it has a word in a column whose numbers do not reveal their unit. That column is
then an `incompatible_unit`. Words that stand for a value, such as `adult` or `not stated`, leave the row a visit. Beside any other text, a column's own unit
now applies, and the row is still answered, because that text may be a note. `predict` with a cluster's export abstains on the first file, and gives acuity 1 on the second.

**Check.** 449 files read as in 0.2.1, for training and prediction: fixtures, public data, respellings of four exports, and the MIMIC-IV-ED demo starting at each of 221 visits.

**Cost.** A first visit with no note, no number and an unlisted word for its age withholds the file's mild labels.

**Open.** Above the header, `,Tage` has the form of the title `,January`. Reading such words as units was tried, and misread ordinary titles
(`units-above-header.md`). Likewise `Freitext,Tage` has the form of the visit `cough,Greis`.

**Test.** `tests/data/test_auxiliary_rows.py`, `tests/known_issues/test_misread_input.py`
