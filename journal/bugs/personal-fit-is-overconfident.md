# The transformer's personal fit was overconfident

**Found by.** A tester, which is a model.

**Symptom.** On eight NEISS hospitals, the mean probability was 63% at 51% accuracy.

**Cause.** The cohort expert trains on the very notes of the personal fit, so the personal factor on it only amplified the logits. Without that factor the mean was 58%.

**Fix.** A personal temperature divides out the part of the correction that is proportional to the logits. No label changes. [note-reading.md](../note-reading.md) has the design and its cost.

**Test.** `tests/model/transformer/test_personal.py`
