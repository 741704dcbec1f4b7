# Two coordinators replaced each other in a loop

**Found by.** A model, in [the directed check](../directed-check.md).

**Symptom.** 22 takeovers in 90 s, and 503 for 60 s. Only that trigger, a quadratic lookup, had been removed.

**Cause.** Each epoch began with the shortest grace period, and a delay above 4 s counted as a pause. So any long work at the start of an epoch
or in a recovery cost each coordinator its lease.

**Fix.** The process remembers for 10 minutes its longest delay in which it used the CPU, and adds twice that to the grace period, from its
recovery on. A witness keeps the connection for as long. A back-off at the witnesses was rejected: they cannot tell work from a pause, so
repeated pauses would have delayed takeovers.

**Cost.** A coordinator that freezes within 10 minutes of such work is replaced later, by twice the work's duration.

**Limit.** A delay without CPU time, such as a blocking read on the event loop, still counts as a pause.

**Test.** `tests/deterministic/test_lease_stalls.py`, with 8 and 25 s of work. The fix was not measured on real processes.
