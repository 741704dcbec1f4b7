# The audit accepted revoked holders, and skipped earlier versions

Found by a tester (a model). After one `revoke` of both holders of a contribution, `audit --cluster` exited with 0 while `under_replicated_count` was above 0.

The audit asked every holder of record for its blobs, whether or not it was a member. It also listed only contributions, heads and remainders.
A revoked holder now counts as holding nothing, and retained and released versions are checked. On a cluster, the same steps gave exit code 1.

Tests in `tests/audit/test_network.py`: `test_copy_on_a_revoked_clinic_is_a_violation` and `test_missing_earlier_version_is_a_violation`.
