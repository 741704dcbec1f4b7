# A second header in another spelling swapped the columns

**Found by.** A tester, which is a model.

**Symptom.** After `Complaint,SBP,Heart Rate` in a file that began with `complaint,heartrate,sbp`, a patient in shock got acuity 5. A second row of units was not applied.

**Cause.** Later headers were compared as exact strings, and only the first row could hold units.

**Fix.** Later headers are normalised like the first, and refused if they move or rename a column. Each may have a row of units, which cells such as `Y/N` no longer disable.

**Cost.** One pattern match for each cell; not measured.

**Test.** `tests/data/test_misread_files.py`, `tests/data/test_auxiliary_rows.py`

**Variants.** A second tester found headers with other names or another delimiter. A row is now also a header if a column of measurements
holds the name of another quantity, or if its only cell splits into the names.
