# The checker did not finish with 1,000 clinics on one machine

**Found by.** A model, in the benchmark `tiny`.

**Symptom.** A timeout stopped the checker, so the run has no verdict.

**Cause.** Unknown. The checker finished the runs of 1,000 clinics in which it had a machine apart from theirs, so a lack of CPU is likely.

**Attempt.** On 21c3216 a tester (a model) ran `peermoe check --duration 80` beside 1,000 clinics, with 5% paused, a lost disk and a takeover. It finished in 113 s without a violation.
Its six final waits can each take 120 s and print nothing, which may have looked like a hang.

**Open.** No smaller trigger is known. `tests/known_issues/test_large_check.py` repeats the benchmark `tiny` as an expected failure, with `PEERMOE_SCALE=1`.
