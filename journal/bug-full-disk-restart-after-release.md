# A clinic that has run on a full disk can fail to restart (open)

**Found by** a tester, which is a model.

**Cause.** The store deletes a released file although the commit has failed. The next start must delete that pin, and exits if it cannot write. No fix was tried.

**Test.** `tests/known_issues/test_full_disk_restart.py`
