# Repeated `resume` requests exceed the byte allowance (open)

**Found by.** A tester, which is a model.

**Symptom.** On a running network of 5 clinics, 3,500 requests in one round used 12.0% of a full exchange.

**Cause.** `set_training_paused` requires a commit even if nothing changes, and `_LIMITED_COMMANDS` omits `/v1/resume`.

**Fix.** None was attempted, for lack of time. Without that commit, `wait_for_commit` would still confirm the epoch, but a loop would exhaust the tokens that other confirmed reads need.

**Test.** `tests/known_issues/test_repeated_resume.py`
