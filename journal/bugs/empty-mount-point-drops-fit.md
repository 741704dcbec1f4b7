# An empty mount point dropped a clinic's fit

**Found by.** A reviewer (a model) of [the fix for deleted exports](deleted-export-keeps-its-fit.md).

**Symptom.** 60 s after an unmount, or at the next version, `latest` answered without personal parts.

**Cause.** Every readable directory without notes counted as a deletion.

**Fix.** It counts only if the directory still has an export, or has the inode that it had with the notes. That inode is stored with the fit.

**Cost.** One `stat` per poll, and an optional field in `personal/v1.fit`. An empty directory that replaces the export directory looks like a mount point, so the fit stays until new notes or a rollback.

**Test.** `tests/clinic/test_missing_notes.py`. On a cluster, 68 of 119 labels were right before the directory was replaced by an empty one, and 68 s later. The kept fit ages: the next two rounds of that young network gave 51 and 44, as with 0.2.0.
