# A retry with a wrong base number got 409 for a saved delta

**Found by** a tester (a model) of [the earlier fix](bug-wrong-base-number-refusal.md).

**Symptom.** A request gets 503 and is saved in the background. Its retry has the same `base_digest` and `base_version=1000`, and gets 409. The client rebases, and both are merged.

**Cause.** The coordinator looked for the save only under a number that has `base_digest`.

**Fix.** If the number does not have that digest, it looks up the delta by `base_digest` alone, in the state and the history. If that finds a save, the answer is 400 `bad_request`,
with the saved number. A delta that was never saved still gets 409.

**Rejected.** A receipt would confirm a base that the ledger does not have, which the checker reports as `accepted_fork`. After a rollback to the same weights, it could also be that of a retired save.

**Cost.** An unknown or forked base gets 400 instead of 409 in this one case. Its 409 now needs a history lookup, so it can be 503 while a new coordinator copies the history.

**Tests.** `test_wrong_base_number_does_not_deny_a_save`, and `test_retry_with_a_wrong_base_number_does_not_deny_the_save` on a cluster.

## Why the 409 cannot be restored

Let the request have delta D, a valid `base_digest` and a number without that digest. Its client's previous request for D got 503.
In one history that request was saved and merged; in the other it was never saved, and the answer must be 409.
With 409 in both, the client sees the same statuses and codes, so it acts alike. If it submits D on a current base, the first history counts it twice.
If it does not, the second omits it. The coordinator cannot undo the merge, nor recognise a delta that was trained again.
So the status or code must differ for a saved delta. A 409 with an additional field would only help clients that read it.
