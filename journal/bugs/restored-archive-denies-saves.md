# A backup copied over a running coordinator denied saves

**Found by** a tester (a model), who copied an older `ledger.sqlite` over the open file. The ledger showed a false end, and a saved delta was refused
and then merged twice.

**Cause.** The older file is consistent in itself, so a missing record looked like one that had never been written.

**Fix.** The archive keeps the count of the index rows that it has written in memory, and takes a file with fewer, or without the records up to its
tail, for damaged. It answers 503 until the witnesses have supplied the history again.

**Cost.** Each history lookup counts one expert's index rows.

**Test.** `test_older_file_copied_over_the_open_archive_denies_no_save`.
