# A standby exited on a read-only directory

Found by a tester (a model). At its takeover, a standby on a read-only mount deleted a founding witness's key file, and the `OSError` ended the process. It now ignores that failure.
On real processes it then became active. In the same report, a replaced coordinator exited on a full disk; with the same steps it now answers 503 `standby`.

Test of the deletion: `tests/enrolment/test_read_only_directory.py`.
