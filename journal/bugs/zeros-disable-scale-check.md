# A few zeros disabled the scale check

**Found by.** A tester, which is a model.

**Symptom.** One clinic had troponin in ng/mL and five in ng/L, with 5% zeros. Its 1.8 got acuity 4.

**Cause.** A median passed if it lay in the other side's range, and a range from 0 includes every smaller scale.

**Fix.** Columns that are at least 65% positive are also incompatible if they overlap only through their zeros, and their medians and upper quantiles differ tenfold.
On the tester's cluster the record abstains.

**Failed attempt.** Comparing only medians refused a count that is mostly 0 or 1, but 5 at one clinic: the network's median is a mean, 0.4. So the larger side must also have no tied quantiles.

**Limit.** Columns with more zeros, or with ties, keep the previous check: there a specialist's values look like another unit.

**Test.** `tests/model/builtin/test_unit_checks.py`
