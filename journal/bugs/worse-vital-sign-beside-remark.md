# Beside a remark, a worse vital sign changed acuity 1 to 2

**Found by.** A tester, which is a model, as a regression of [revision 3](remark-makes-note-mild.md).

**Symptom.** `stab wound. Sore throat.` got 1 with `SpO2 91%`, and 2 with `SpO2 78%`. That affected 85 of 7,200 series, and now none.

**Cause.** The answer without remarks replaced only a mild answer. So it replaced 3 with 1, but left the worse value's 2.

**Fix.** In a note with an abnormal vital sign, it replaces 2 as well. The more urgent of two monotonic answers is monotonic.

**Cost.** Those notes are scored twice. Three simulated networks gained 0.0 to 0.2 points, and the CPU time of a prediction stayed within the noise of a shared machine.

**Test.** `tests/model/builtin/test_critical_input.py`
