# A running clinic acknowledged writes to removed files

Found by a tester, which is a model. After the state directories of running witnesses were replaced, a restart lost a confirmed save. An emptied holder still counted.

SQLite keeps committing to an unlinked file. `DatabaseFiles` now compares inode, size and modification time around each transaction, and every 2 s.
A witness reopens its log; unless its promise and last hash are unchanged, it disconnects and stops voting until it has caught up.
The blob store rebuilds its database and reports what is gone. This costs six `stat` calls for each transaction.

A first version reset the witness on any change, which needlessly removed its vote after damage to old history.

Tests: `tests/clinic/test_replaced_state.py`.
