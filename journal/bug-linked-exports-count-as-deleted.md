# Deleted and unmounted exports can be confused (open)

**Found by** a tester, which is a model. It is a regression of dropping the fit of deleted notes.

**Symptom.** `train.csv` linked into a share that was absent for 75 s, and 18 of 300 labels changed. A directory that vanished for 6 s and returned empty kept its fit.

**Cause.** The listing omits a dangling link without an error, and the directory's inode is unchanged. In the second case, `None` replaces the known inode.

**Not tried.** The earlier fix stays, because a deleted bad export halved the accuracy.

**Test.** `tests/clinic/test_missing_notes.py`, for the link only.
