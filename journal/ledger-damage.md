# Every read of a ledger copy is verified

**Problem.** SQLite has no checksums, and only the content of batches was verified. A flipped bit in the coordinator's
`saves` table turned a late retry into 409 `stale_base`, which means "never saved", so the client's next submission was
merged again. One in an old batch gave 500 and a crash loop. A test that damages every page found more: a witness kept
voting with a changed promise or without its last row, and a damaged schema kept its host from starting. Reading the code
found two others: a damaged `hash` column made a repeated append truncate acknowledged batches, and a witness that replaced
its database on a live connection kept its old acknowledged index, so it could be admitted with an empty log.

**Decision.** The hard part is proving absence, because a damaged b-tree hides rows without an error.

| Claim | Proof |
|---|---|
| The promise, the vote, the log's bounds | A checksum of `log_state`, which now includes the last index |
| No batch is missing | Rows are consecutive between those bounds |
| This batch has that sequence | The index is a hint; the batches on both sides of the sequence are read |
| This contribution was never saved | A second table has the sum of the hashes of each base's rows. One fault cannot hide both. |
| The ledger ends here | The tail in memory, and no file |

A damaged row or segment before the last snapshot becomes missing history. Anything else replaces the database: a witness
stops voting, and a running coordinator starts again from its tail in memory, in the same epoch.

| Option not taken | Why |
|---|---|
| SQLite's checksum VFS | It is a C extension that Python's module does not include. |
| `PRAGMA integrity_check` at start | It reads gigabytes, and misses flips inside values and after the start. |
| Replace the database after any damage | One bit would cost a copy of the whole history, and three old flips would empty three witnesses. |
| Checksum the existing `saves` rows in the migration | It would certify earlier damage. The index is rebuilt from the batches, once. |

**Results.** `tests/ledger/test_damage.py` with `PEERMOE_TEST_FLIP_COUNT=40`, on a synthetic chain. No answer changed.

| Copy | Repaired | No effect |
|---|---|---|
| Coordinator, stopped | 1,871 | 1,394 |
| Coordinator, running | 1,450 | 1,818 |
| Witness, stopped and running together | 2,524 | 3,527 |

A few flips in the file's header are refused at start instead, because a higher format version looks like a later release's.

**Wrong guess.** The test first compared batches byte by byte, and failed on a flip that left the content and hash
unchanged: a Zstandard frame has unused bits. It now compares hashes.

**Not covered.** Damage to a stopped node's write-ahead log drops its last commits silently. That is an old disk.

**Cost.** `benchmarks.ledger` at 1,200 clinics, three alternating runs of 6 rounds on a busy machine: commit CPU rose from
0.14-0.15 s to 0.17-0.20 s a round. Over 60 rounds (one run), a witness still grows by 3.66 GB a year, the coordinator by
11.6 GB instead of 11.5, and they start in 0.05 s and 0.29 s (0.04 s and 0.37 s before).
