# An untrained critical vital sign got a mild label

**Found by.** A tester, which is a model.

**Symptom.** In a network without bradycardia, `sore throat` with a heart rate of 0 got acuity 5, with nothing in `ignored`.

**Cause.** The terms of those thresholds had no weights, and the term that all critical values share did not outweigh the complaint.

**Fix.** A critical value is checked against the term frequencies as an emergency term is, and listed as `untrained_value`.

**Cost.** On six data sets of short rows with columns, this and the fixes for flags and negation together raise abstentions from 1.43% to 1.49%. Accuracy goes from 60.21% to 60.18%.

**Test.** `tests/model/test_ignored.py`

**Variant.** A second tester found that a glucose of 20 was judged in mmol/L in a column of mg/dL. The unit of the column now applies.
