# Vital signs in common layouts were unused

**Found by.** A tester, which is a model.

**Symptom.** `vomited x2 HR 170`, `SpO2 RA 78%` and `BP sitting 62/30` got acuity 3, with nothing in `ignored`.

**Cause.** `HR` after any digit was taken for hours, and only a few linking words could stand between a label and its value.

**Fix.** It means hours only before minutes. Conditions and units may follow a label, and `78% SpO2`, `60's/30's` and `62/30/40` are read.

**Test.** `tests/model/test_cells.py`

**Failed attempt.** A second tester found that the first fix read `pulse radial 2+`, `BP on 7/4/24` and `low sugar 2 times` as critical
values. Grades, counts and times are now excluded, and a third number must be a mean pressure.
That repair lost `HR 80 rising to 170`, which a third tester found; such verbs link two readings again.
