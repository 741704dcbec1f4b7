# SIGTERM did not end a node whose disk hung

**Found by** a tester, which is a model.

**Symptom.** A coordinator, a standby and a clinic were all still running 30 s after SIGTERM.

**Cause.** The shutdown writes the last records, partly on the event loop, and joins the threads of `asyncio.to_thread`.

**Fix.** A timer thread ends the process 20 s after the shutdown has begun, whatever it waits for.

**Cost.** On a disk that is that slow, the stop acts like a crash.

**Test.** `tests/runtime/test_hung_shutdown.py`
