# One start of 0.5.0 on newer state deleted packed contributions

**Found by** a model that tested the packs, before their release. After a package rollback, 0.5.0 refused the witness's database, but had already lost 12 of 12 saved contributions.

**Cause.** `blobs/` had a new format, but `blobs.sqlite` had kept its version. The earlier release found no file for the pins, and deleted them and the unknown packs.

**Fix.** `blobs.sqlite` has version 3, which 0.5.0 refuses before it reads the directory. The first start after the upgrade therefore needs a writable disk.

**Test.** `test_release_without_packs_refuses_the_store` in `tests/blobs/test_packs.py`.
