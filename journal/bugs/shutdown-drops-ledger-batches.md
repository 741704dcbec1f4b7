# An orderly stop dropped the last batches of the coordinator's ledger copy

Found by CI: `test_coordinator_with_a_stale_ledger_copy_refuses_a_revoked_token` got 503 for 60 s where it awaited 401.
It had passed in every full local run, but nobody had repeated it alone. Repeated, it failed in 3 of 16 runs.

The coordinator writes its copy of the ledger every 0.5 s, and SIGTERM cancelled that task without a last write. The test stops a new
coordinator one `token create` after its first epoch, which takes about 0.4 s. The failed run that we opened had no row in `batches`, so the restored
coordinator had no copy to check a token against. With the token created without a subprocess, 6 of 6 runs failed.
Nothing confirmed was lost, because the witnesses had those batches. But until they were reachable, the coordinator knew less than it had confirmed.

`Archive.flush_on_shutdown` now writes the remaining batches. A stop takes one more write, and waits at most 5 s for it.
The fault test is unchanged: it then passed 32 of 32 runs, and the faster variant 6 of 6.

Test: `test_shutdown_writes_the_last_batches` in `tests/coordinator/test_archive.py`.
