# Deleted and unmounted exports were confused

**Found by** a tester, which is a model. It was a regression of [dropping the fit of deleted notes](deleted-export-keeps-its-fit.md).

**Symptom.** `train.csv` linked into a share that was absent for 75 s, and 18 of 300 labels changed. A directory that vanished for 6 s and returned empty kept its fit.

**Cause.** The listing omits a dangling link without an error, and the directory's inode is unchanged. In the second case, the snapshot of the missing directory still had the previous notes, so `None` replaced the known inode.

**Fix.** The [rule for the export directory](empty-mount-point-drops-fit.md) also applies to the directory of each link's target: a dangling link is a deletion only if that directory has the inode that it had with the notes. A snapshot of an unreadable directory records no inode.

**Rejected.** Treating every dangling link as a read error would keep the fit of a file that was deleted on the share.

**Cost.** A second listing per poll, and an optional field in `personal/v1.fit`. A target that is deleted together with its directory looks unmounted, so the fit stays until the link is deleted too, or new notes arrive.

**Test.** `tests/clinic/test_missing_notes.py`. On a cluster, the answers were unchanged 68 s after the share had vanished and after a restart, and changed once it had returned empty.
