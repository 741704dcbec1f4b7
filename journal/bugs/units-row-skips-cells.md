# A row of units was not applied to some cells

**Found by.** A tester, which is a model.

**Symptom.** Under `mg/dL`, the glucose `<20` was read as mmol/L, and under `day(s)` the age `20` as years. Both got acuity 5.

**Cause.** The unit was appended only to a bare number, and an unrecognised spelling was discarded.

**Fix.** The cell reader's own patterns find the number or range, and the unit follows it. Spellings are normalised. An unknown one makes its cells an
`incompatible_unit`, where a number does not reveal its unit. On a cluster, the tester's six files now get acuity 1.

**Limit.** A row without any known unit was still read as a visit; see `unknown-units-read-as-visit.md`.

**Test.** `tests/data/test_auxiliary_rows.py`
