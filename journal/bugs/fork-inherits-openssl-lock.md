# All clinics of `cluster up` could deadlock in their first masked update

**Found by** a model that repeated the tests on busy cores. A variant of one fault test stalled in round 1 in 5 of 80 runs.

**Symptom.** Every clinic stops at the same moment, without a log line. The coordinator reports no connected witness.

**Wrong guesses.** The test uses up a clinic's tokens, so a declaration that waits for tokens was suspected, and then the witnesses' connections. `py-spy` showed
the thread `masks` blocked in `cryptography`, with the GIL held.

**Cause.** The launcher writes the nodes' keys on a thread pool, and then forks. `Thread.join` returns before a thread's native destructors run. A fork
during OpenSSL's destructor copies its lock in the locked state, and each node then blocks when a new thread first uses `cryptography`. Deployed nodes do not use the launcher.

**Fix.** Both pools that precede a fork wait until the kernel has ended their threads. A script with only the pool, the fork and one key hung in
90 of 6,000 forks before, and in none of 6,000 afterwards, with 12 copies on 6 cores.

**Cost.** A poll until the threads have ended, once at start.

**Test.** `tests/cluster/test_provision.py`
