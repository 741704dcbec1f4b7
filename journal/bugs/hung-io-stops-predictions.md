# Hung I/O stopped predictions

Found by a tester (a model). A hung write, a stalled log reader or a hung export mount blocked a clinic.

- **Cause:** Readers shared the writer's lock, event loops wrote the log, and joining waited for the notes.
- **Fix:** Readers have their own locks, a thread writes the log, and a clinic joins after 20 s without progress in its notes.
- **Cost:** One thread switch per log line. A stalled log drops lines beyond 10,000.
- **Tests:** tests/serving/test_consistent_reads.py, tests/runtime/test_stalled_log.py, tests/clinic/test_hung_exports.py.
