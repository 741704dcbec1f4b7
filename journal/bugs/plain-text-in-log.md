# A warning was logged as plain text

**Found by.** A model, in a final check.

**Symptom.** At SIGTERM, a clinic once logged "coroutine 'Worker.run_function' was never awaited", which is no JSON line.

**Cause.** Python writes warnings to standard error itself. The probable source, a write that a closing connection started, was removed with
0.1.0's reconnection debt. The shutdown itself was not reproduced.

**Fix.** Warnings, and exceptions in finalisers and threads, go through the JSON log.

**Test.** `tests/runtime/test_log_format.py`
