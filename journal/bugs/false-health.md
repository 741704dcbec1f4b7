# Health checks passed during faults

**Found by.** A tester, which is a model.

**Symptom.** `doctor` passed an expired HTTPS certificate, `/readyz` answered 200 without the encoder, and `status` omitted a coordinator's disk fault
and missing exports.

**Cause.** `doctor` checked only node certificates, the encoder was loaded at the first prediction, and the status had no such fields.

**Fix.** 0.2.0 had already fixed them; see [health reporting](../health-reporting.md). The reproductions of the first two pass.

**Test.** `tests/cli/test_health.py`, `test_trainer_needs_no_encoder_file_after_its_creation` in `tests/model/neural/test_model.py`, and
`tests/coordinator/dashboard/test_operator_steps.py`
