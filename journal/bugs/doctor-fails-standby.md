# `doctor` failed a healthy standby

**Found by.** A tester, which is a model.

**Symptom.** `doctor` exited with 1 on a running standby.

**Cause.** It took the standby's 503 for a failure.

**Fix.** Earlier work on 0.2.0 accepts that answer, and prints the active coordinator's address. The tester's case passes on a running standby.

**Test.** `tests/cli/test_health.py` and `tests/enrolment/test_credentials.py`
