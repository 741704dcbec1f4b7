# A SQL source hid a missing directory, quoted a note, and could never be read

**Found by.** Testers (models), on running clusters, and a reviewer (a model), by reading.

**Symptom.** 520 notes silently became 20 while a share was unmounted. `to_tsquery` put a note into the log. With a read-only export directory, as under the shipped unit, no row was used.
Beside thousands of files, a changing result was never read. By the code, the throttle slept while the query held its locks, and only PostgreSQL had a timeout.

**Cause.** Writing the result created its directory. Only known error classes were redacted. Each slow poll rewrote the file, and so restarted its debounce.

**Fix.** The result goes to `state/sql` while the directory is missing, read-only or replaced by an empty one. Always storing it there was rejected, because `data check` reads it in the export directory.
An error of a running query keeps only the query's words and a fixed list. The result has no debounce, and a poll comes when a changed file is due. The query runs unthrottled, on a thread with a timeout.

**Cost.** A query competes with a round for the CPU. Some error messages have `...` in the place of a useful word. The thread of a hung driver other than PostgreSQL's or SQLite's stays.

**Tests.** `tests/data/test_sql.py`.
