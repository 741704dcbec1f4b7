# A revocation relied on a holder that was offline

Found by a tester (a model), in [the earlier fix](last-copies.md). With hourly rounds, one holder of a release had been without network for 5 s.
`revoke RUNNING OFFLINE` revoked the running holder at once, and the release was lost.

An idle lease outlasts a failure, and the other holder's copy counted as long as it had its lease. The clinic is still excluded at once, but another clinic's copy now counts only
after that clinic has answered a request. The cost is one scan of the ledger's state per attempt, about 360 bytes for each clinic that shares a blob with the revoked one,
and the failure detector's timeout if one is silent.

On a cluster, the same steps now lose nothing. Test: `test_request_revokes_only_after_the_other_holder_has_answered` in `tests/coordinator/test_last_copies.py`.
A test on a cluster with an open round also passed without the fix, and was dropped.
