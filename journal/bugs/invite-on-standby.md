# `invite` on a standby left the earlier invitation valid

**Found by.** A tester, which is a model.

**Symptom.** After a failover, `invite` on the usual machine said that the earlier token no longer worked. A clinic joined with it.

**Cause.** The command wrote only that machine's file, which entered the ledger when the machine was next active.

**Fix.** `invite` commits the withdrawal at the active coordinator, through the enrolment port and with the coordinator's certificate. If only a standby
answers, it fails, except with `--recover`. If none is active, it writes the file and says so, and that machine forwards the file later, also as a standby.

**Cost.** `invite` waits for the connection timeouts of coordinators that are unreachable.

**Test.** `tests/enrolment/test_credentials.py`
