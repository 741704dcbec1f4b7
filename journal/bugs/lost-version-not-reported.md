# A version without copies was not reported

Found by a tester (a model). After all three clinics with an earlier version had lost their blobs, status showed nothing, and `oldest_retained_round` still offered it.

Repair knew of the loss, but every report left it out. It is now in `lost_count`, in `lost` and in a warning; `oldest_retained_round` moves past it; and releases get `is_lost`.
On a cluster, `oldest_retained_round` was then 3 for a lost version of round 2.

Only the lost versions of named releases count as under-replicated. Nothing can repair the others, and an operator cannot delete a retained version,
so every procedure that waits for a count of 0 would wait until that lineage had merged eight times.

Test: `test_version_without_copies_is_reported_and_not_offered_until_a_copy_returns` in `tests/coordinator/test_retention.py`.
