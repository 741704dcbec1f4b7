# A retry with a wrong base number got 409 for a saved delta

**Found by** a tester (a model) of [the earlier fix](wrong-base-number-refusal.md).

**Symptom.** A request gets 503 and is saved in the background. Its retry has the same `base_digest` and `base_version=1000`, and gets 409. The client rebases, and both are merged.

**Cause.** The coordinator looked for the save only under a number that has `base_digest`.

**First fix (0.2.0).** If the number does not have that digest, the coordinator looks up the delta by `base_digest` alone, in the state and the history. It answered 400
if that found a save. A review (by a model) showed that this narrowed two promises: a saved delta's retry gets 200, and a bad base gets 409.

**Fix.** That lookup now returns the receipt. The digest identifies the base, which is in the ledger, and `contribution_id` names the saved number, so the answer is true.
Nothing is saved or merged by it. A delta that was never saved on that digest still gets 409.

**Rejected.** 409 if a rollback has republished `base_digest` since the save. A number that names neither version cannot show which one the client means,
and an identical request would get 200 before the rollback and 409 after it. Only the restored version's own number selects the new base, as for a retry with the old number.

**Cost.** The 409 of an unknown or forked base needs a history lookup, so it can be 503 while a new coordinator copies the history.

**Tests.** `test_wrong_base_number_*` in `tests/coordinator/test_delta_outcomes.py`, and `test_retry_with_a_wrong_base_number_does_not_deny_the_save` on a cluster.
