# A number without a unit was read in a unit that no clinic uses

**Found by.** A tester, which is a model.

**Symptom.** All exports stated mmol/L and g/L. In a request, the hemoglobin 50 got acuity 4, and the glucose 5.5 acuity 1.

**Cause.** Cells with a unit are converted when parsed, so the network's unit became the base unit. The scale check looks only at cells without a unit.

**Fix.** If most of a clinic's values have another written unit than the network's, its personal parts record that unit, and a bare number in a prediction is an
`incompatible_unit`. Training is unchanged. On the tester's cluster both records abstain, and those with units keep their labels.

**Rejected, not run.** Reading the number in the clinic's unit: a caller may rely on the network's. Voting in the written unit: it would change the meaning of bare numbers in running networks.

**Cost.** Such a clinic's callers must write the unit. The personal parts have one more tensor, which older releases ignore. A refit after a disk loss also tries the parts
without it, to reproduce an older approval. A shared export has no personal parts, and so no such check.

**Test.** `tests/model/builtin/test_unit_checks.py`
