# A promotion waits for the byte allowance (open)

**Found by.** A tester, which is a model.

**Symptom.** With hourly rounds, a clinic that had submitted 63 API contributions still answered from `latest` 90 s after `promote`.

**Cause.** The request for a release's contents spends the same tokens as the API, and a promotion has no reserve.

**Rejected.** Letting that request pass without tokens would exceed the allowance of a small model. A reserve has not been tried.

**Test.** The expected failure is `tests/known_issues/test_promotion_without_tokens.py`.
