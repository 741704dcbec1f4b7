# A coordinator refused its history for minutes after damage to its open ledger

**Found by** `.ci/run`, once in about ten runs of the case that flips bits of `ledger.sqlite-wal` under a running coordinator.

**Reproduction.** One damaged row was repaired at once, six times of six, so a starved byte allowance was the wrong guess. Repeating the flips on one
network stalled both of two runs, at the 18th check: `/v1/ledger` answered `catching_up` for over 30 s, while rounds went on.

**Cause.** A reader goes forwards, and stops at the first damaged row. The copy from a witness goes backwards from that row, and so repairs no later one.
Each of a hundred rows needed its own request, and its own page of the history.

**Fix.** The first damaged row starts a search for the others, until 64 MB are intact. All are deleted, and one backward copy replaces them.

**Rejected.** Exiting and rebuilding at start would interrupt rounds that need no history, and copy all of it again within the byte allowance.

**Result.** Four runs with 123 restarts and flips had no stall. The slowest check, which includes a round, took 6.6 s. The first report had only one
log line, where this cause writes many. Its log is gone, so a second cause is not excluded.
