# A clinic answered with the parent of a rollback's target

**Found by.** The replacement schedule's seed 104, at 21a64fdb.

**Symptom.** After a rollback, `latest` answered with older weights than the restored ones, instead of those or 503.

**Cause.** A rollback that restores the present weights withdraws nothing. The clinic decided that from the head that it knew, which it had not installed yet.

**Fix.** It also compares the installed version.

**Cost.** Such a clinic's readers wait for the download, as after any other rollback.

**Tests.** `tests/clinic/test_latest_channel.py`.
