# Clinics that only serve shrank the training budget

**Found by.** A tester, which is a model, before the release.

**Symptom.** Three equal `transformer` clinics trained for 1.8 s a round. After three clinics without notes had joined, they omitted batches and stopped at 0.75 s.

**Cause.** The budget follows the median training time, in which a clinic that had not trained counted as 0.

**Fix.** That median covers only the clinics that trained. The round's deadline is unchanged.

**Cost.** A fleet in which most clinics only serve now has a budget too.

**Test.** `tests/coordinator/test_typical_training_time.py`.
