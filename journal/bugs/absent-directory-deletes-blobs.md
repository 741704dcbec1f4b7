# A state directory that was absent for seconds made a clinic delete its blobs

**Found by.** A tester, which is a model, while checking the detection of removed state.

**Symptom.** After seven clinics' directories were renamed for 4 s, 100 of 1,846 blobs were left, and a release was lost.

**Cause.** Every file seemed to be missing, so its pin was released, and the file was deleted once it was back. The rebuild of the database
closed the only connection before it failed.

**Fix.** While the directory is missing or is another one, blobs are unreadable: they stop counting, are kept, and are read again when it
changes. The database is not rebuilt without a directory.

**Test.** `tests/blobs/test_store.py`. In the reproduction, no blob is lost and the rollback succeeds.
