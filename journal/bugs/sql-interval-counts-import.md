# The driver's import delayed the second SQL query

**Found by** CI on a loaded machine. A clinic's answer had not changed 60 s after a row was deleted from its database.

**Wrong guess.** A lost refit, because the fits had just been rewritten. But the stored `sql_query.csv` still had the row, so the query had not run again.

**Cause.** The interval is 50 times the query's duration, which included the first import of SQLAlchemy and psycopg, and the connection. The ingestion thread has
niceness 10, and beside one busy process on its core these took 4.0 s, against 0.024 s for the query (one run). That gives an interval of 200 s.
The failing run logged no duration, so this is the cause by inference. Release 0.4.0 has the bug too.

**Fix.** The duration starts once the connection is open.

**Test.** `test_interval_follows_the_query_and_not_the_drivers_import` in `tests/data/test_sql.py`; both cases fail without the fix.
