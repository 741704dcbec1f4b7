# Two suspicions about the blob store

Raised by a tester (a model): the store might acknowledge a digest that it lists without reading the file, and a `blobs.sqlite` that is restored under a running holder might make the
next start delete files. Neither happens on this version: a new pin verifies and rewrites a listed blob, and a replaced database is rebuilt from memory at the next check or write.

Tests in `tests/blobs/test_store.py`: `test_new_pin_of_a_listed_blob_replaces_its_damaged_file` and `test_database_that_is_restored_while_running_loses_no_pin_at_the_next_start`.
