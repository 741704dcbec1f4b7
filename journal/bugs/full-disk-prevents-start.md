# A node with a full disk cannot start

**Found by.** A tester, which is a model.

**Symptom.** Another program filled a clinic's file system. Every start then ended with `cannot open blobs.sqlite: database or disk is full`, so the clinic neither predicted nor served its blobs.

**Cause.** Opening a database in WAL mode creates an index file of 32 kB, and the checkpoint at the start may grow the database. The witness's log and the coordinator's copy open in the same way.

**Fix.** After such a failure the database opens through SQLite's `unix-excl` VFS, which keeps the index in memory, and an fsync of the log replaces the checkpoint.
On a full tmpfs, a clinic, a witness's host and the coordinator each started after SIGTERM and SIGKILL, and a round closed before and after space was freed.
Deleting cached files was rejected: the other program can take that space too, and a coordinator has none.

**Cost.** Until the node's next start, no other process can open that database through SQLite. A first start, a migration, and a `pid_file` on the same disk still need space.

**Test.** `tests/blobs/test_full_disk_start.py`
