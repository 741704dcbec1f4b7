# A clinic lost its unit check with its notes, and exports lacked it

**Found by.** A tester (a model).

**Symptom.** At a mg/dL clinic in a mmol/L network, a glucose of 20 got acuity 5 instead of `incompatible_unit`:

- from `export --offline` with a header-only export, which also lacked the stored fit;
- while the export had 3 rows, and in a release that was promoted then;
- after a rollback, or a restart with `train = false`, with a header-only export;
- from `export --personal` with `train = false`, before the first prediction.

**Cause.** The check was derived from the current notes alone, stored only within a fit, and computed only as a side effect of routing.

**Fix.** A column keeps its last check until the notes have five values for it. `personal/v1.units` stores the checks, and a rollback, a release's fit and both exports start from them. Without notes, `export --offline` writes the stored fit.

**Cost.** One small file. A release that was fitted with such a kept check could not be reproduced after a disk loss; see [that bug](refit-depends-on-earlier-exports.md).

**Limit.** A clinic that has neither five values nor its state has no evidence of its unit, like a new one.

**Test.** `tests/clinic/test_missing_notes.py`, and the tester's two cases on clusters.
