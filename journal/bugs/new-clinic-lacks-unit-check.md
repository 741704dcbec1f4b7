# A new clinic lacked the unit check (open without values)

**Found by.** It was a recorded limit of [an earlier fix](unit-check-lost-without-notes.md), whose bug a tester (a model) had found.

**Symptom.** In a mg/dL network, a clinic with four glucose values in mmol/L gave 70 mmol/L a mild label.

**Cause.** The check needed five values.

**Fix.** With one to four values and no earlier check, a column is incompatible if they fail the usual comparison and their median is typical of another unit of its quantity. A refit after a disk loss also tries the parts without that check, which earlier releases approved.

**Rejected.** The usual comparison alone, from one value on. It protected 100 of 100 simulated mmol/L clinics, but also disabled the column at 3 and 4 of 100 mg/dL clinics with one value, in two networks.

**Cost.** A lone outlier that resembles another unit, such as a glucose of 20 mg/dL, makes numbers without a unit an `incompatible_unit` until the notes have five values.

**Open.** Without a value, a mg/dL clinic and a mmol/L clinic have equal configurations, notes and requests, so no check can tell them apart. Abstaining at both would break the documented reading in the unit of most clinics. A column of no known quantity has no typical values, and still needs five.

**Test.** `tests/model/builtin/test_sparse_unit_check.py`, and an expected failure in `tests/known_issues/test_misread_input.py`. On a cluster, a clinic with two mmol/L values abstained on 70, and a mg/dL clinic answered.
