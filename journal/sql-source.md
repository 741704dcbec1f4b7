# A SQL source is a CSV file that the clinic writes

**Problem.** Notes had to come from a query, with corrections and deletions, and outlast an unreachable database across a restart.

| Option | Verdict |
|---|---|
| A watermark column, such as `updated_at` | Not built. It sees no deleted row, misses a transaction that commits late, and needs a third setting. |
| Rows held in memory | Not built. A restart during an outage would have no notes. |
| The whole result, stored as CSV | Chosen. Units, dates, identifiers and error reports are those of any export, and a result that has only grown is parsed from its old end. The transfer is not incremental, so the interval is 50 times the query's duration. |

A result is parsed before it replaces the file, or a query that lost a column would cost the notes at the next restart. The same reader then reads the file, so no row is parsed twice.

**Wrong guess.** Quoting every cell does not make CSV unambiguous for a reader that accepts stray quotes: a note of two lines with commas read as two rows.
Such cells are now normalised to one line first.

PostgreSQL's conversion errors quote the value, and SQLAlchemy reports the end of a password with an unescaped `@` as the host. Neither message is passed on.

Measured with PostgreSQL on loopback, on a shared AMD EPYC under load: wall time of `ExportDirectory.poll_notes`, with an identifier, a date and a note of 80 characters in each row.

| Rows | First read | Unchanged (3 runs) | One row added | First row deleted |
|---|---|---|---|---|
| 200 | 0.08 s | 0.02 s | 0.04 s | 0.05 s |
| 200,000 | 6.0 s | 1.4 to 1.8 s | 2.0 s | 6.9 s |
