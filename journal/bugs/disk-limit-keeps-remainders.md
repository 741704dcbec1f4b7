# Deferred remainders stayed pinned at the disk limit

**Found by.** A tester, which is a model.

**Symptom.** With 5 clinics, 4 experts of 1 MiB and limits of 9 MB, 12 of 108 merges committed although `retention_limit` was 0. Obsolete tails took 24 of 32.5 MB.

**Cause.** The ledger kept the remainders of every valid base, whatever the retention window.

**Fix.** Under a retention limit, a version that leaves the window loses its remainders. It is no rollback target, so this costs nothing.

**Test.** `test_shorter_retention_releases_the_remainders_of_earlier_versions` in `tests/ledger/test_remainders.py`. The tester's case then
committed 104 of 104 merges, with a window of 2.
