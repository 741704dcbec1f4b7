# The gate passed releases that it had not compared with what is served

**Found by.** A tester (a model), on a cluster; and a reviewer (a model), by reading.

**Symptom.** After `model replace` removed `troponin`, a far worse release passed. `promote` also passed when no clinic compared, and left out a clinic that stalled for 0.3 s.

**Cause.** Both models read the test notes with the current model's columns. No counts meant no regression. The call was watched by the round's failure detector.

**Fix.** Each model reads the exports with its own columns, and a clinic whose exports lack one does not compare. Without any comparison, or if the release or a promotion changed meanwhile, the answer is `not_evaluated`.
A clinic is left out only after it has not answered a probe for 10 s.

**Cost.** A hung clinic delays `promote` by 20 s. A private network needs `--force`. After a column's removal, a comparison reads the exports again.

**Tests.** `tests/enrolment/test_model_change_sequences.py`, `tests/coordinator/test_promotion_policy.py`, `tests/cli/test_release_gate.py`.
