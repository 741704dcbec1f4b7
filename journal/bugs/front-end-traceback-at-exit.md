# A front end logged tracebacks when its coordinator was killed

**Found by.** A tester, which is a model, before the release.

**Symptom.** The JSON log got plain-text tracebacks of `Bad file descriptor`. Nothing else failed.

**Cause.** The channel closes the standard input at the pipe's end, and the poller waited on it once more before the process exited.

**Fix.** A front end that is stopping does not wait for a batch.

**Cost.** None.

**Test.** `tests/transport/test_front_end.py`.
