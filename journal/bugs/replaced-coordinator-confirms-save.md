# A replaced coordinator confirmed a save

Found by a tester (a model). A partition left the first coordinator with one witness, and the standby took over. Two other witnesses were then restored from old copies in turn,
and each reached the first coordinator before the second. It answered 200 for a save that the ledger does not have.

Its majority consisted of acknowledgements that were never valid together: the first restored witness had promised the higher epoch again before the second answered.
Only their 10 s lifetime separated them. Now a witness's first reply on a connection starts a poll, and a witness counts for a commit, a confirmed read or an admission only
once it has answered that poll. A promise never falls within one connection, so all members of the majority were in the epoch when the poll began.

The cost is one more request to each witness if one connects while a commit, a read or an admission waits. On a cluster with the restores 4.5 s apart, the retry got 200 without the change, and 503 with it.

Test: `test_replaced_coordinator_gets_no_majority_from_witnesses_that_are_restored_in_turn` in `tests/ledger/test_replication.py`.
