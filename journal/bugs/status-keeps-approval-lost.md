# `status` kept a resolved `approval_lost` during a pause

**Found by.** A tester (a model).

**Symptom.** A clinic served its release again, and `status` still advised a new promotion.

**Cause.** A clinic's last problem expires after two rounds, and none opens during a pause.

**Fix.** The view omits `approval_lost` if the clinic has reported in this session that it serves its adoption. No cost.

**Test.** `tests/coordinator/test_resolved_problems.py`, and a paused cluster with a wiped clinic.
