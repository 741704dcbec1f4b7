# A comparison at a critical threshold was read as the normal value

**Found by.** A tester, which is a model.

**Symptom.** `SBP <90`, `HR over 130`, the cell `>130`, `GCS 3T` and `SpO2 78L` got acuity 4.

**Cause.** In the free text, a comparison was only a connector, and a number with an attached letter was skipped. Cells handled `<`, but not `>`.

**Fix.** A comparison is kept where it passes a threshold. One in words, and a critical value with a flag, are reported as `unreadable_value`.
On the tester's cluster, 7 of the 13 inputs get acuity 1 and 6 abstain. The mentions in 5,213 generated notes are read as in 0.2.1.

**Rejected, not run.** Reading the flagged value: `L` also means litres.

**Cost.** An instruction such as `hold for SBP <90` counts as a low pressure, as `hold for SBP <85` did before.

**Test.** `tests/model/test_compared_values.py`
