# The client raised a 409 for a delta that its next attempt saved

**Found by** a tester, which is a model.

**Symptom.** With `timeout_s=1`, two clinics and no fault, 14 or 15 of 20 refused and rebased deltas were merged twice.

**Cause.** The attempt at the second clinic started after the first one's refusal was recorded, but before its 409 had arrived. So it counted as a new request.

**Fix.** Every attempt has [`after_refusal`](delayed-request-saved-after-refusal.md). Before the client follows a redirect it aborts its other attempts and discards
their answers. A 409 that it raises therefore has a later record than any that its requests name.

**Cost.** None beyond that of the redirect.

**Tests.** `test_refusal_of_an_attempt_from_before_a_redirect_does_not_end_the_call` and `tests/faults/test_delayed_requests.py`. On the cluster, none of the 20 is merged twice.
