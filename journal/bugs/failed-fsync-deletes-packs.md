# A failed fsync at the start deleted a pack

Found by a tester, which is a model, before packs were released. Three holders started while `fdatasync` returned EIO for their packs. Each kept 0 of 12 readable
blobs, and six saves were lost.

The scan read and fsynced a pack in one step, and took any EIO for damage of the whole file. So one unreadable sector also lost a whole pack, and ENOSPC or EROFS
refused the start. A failed fsync is now only logged, because a confirmed record was fsynced before its commit. The exception is a compaction's copy, so of two
records the start keeps the fsynced one, or else the older. After a failed read, the pack is read in blocks of 4 KiB.

The same tester noticed that the periodic check compared only file names, so a pack that was restored from an older backup counted until the next scrub.
The check now compares each record's end with its file's size, which costs one `stat` for each pack.

Tests: `tests/blobs/test_packs.py`. The fault tests of `test_store.py` and `test_full_disk_start.py` run for packs too.
