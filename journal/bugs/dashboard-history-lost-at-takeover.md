# A takeover or a restart lost event times and problem counts

**Found by.** A tester, which is a model.

**Symptom.** The standby's events had no times, and its problem counts were zero. A restart lost the counts, and the times since the last round.

**Cause.** An event's time was the clock at its commit, which only the active coordinator knew. The counts were in the epoch's core, and no event caused a save.

**Fix.** An event has its record's own time. The commit times of records without one, and the counts of all epochs, are saved in `dashboard.json` (version 2) and copied to the standbys. `problems_total` still restarts, as Prometheus expects of a counter.
After an accepted ledger loss, the history kept the lost records' events and skipped new ones with the same sequences. It now reads the ledger again.

**Test.** `tests/coordinator/dashboard/test_takeover.py` and `test_history.py`.

**Cost.** A changed table goes to each standby at most once a poll, from spare bytes of the allowance. A crash can lose the counts of the last seconds.
