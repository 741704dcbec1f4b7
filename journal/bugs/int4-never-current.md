# Under `int4`, slow clinics are never current

**Found by.** A model, in a benchmark of 200 clinics.

**Symptom.** With 20 MB experts and back-to-back rounds, rural clinics never had all experts current.

**Cause.** One round's steps take a rural downlink 54 s (calculated), and a round waits only for a clinic's own experts.

**Open.** It needs smaller steps or longer rounds. No fix was attempted.

**Test.** `test_slow_clinic_has_all_experts_current_at_some_time` in `tests/known_issues/test_slow_downlinks.py`, an expected failure
