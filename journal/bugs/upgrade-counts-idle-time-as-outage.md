# An upgraded clinic waited as if it had been disconnected

**Found by.** A tester, which is a model.

**Symptom.** After the runbook's pause, a restart on the new release answered 503 for 24 to 35 s.

**Cause.** 0.1.0 stored no time of the last connection, so the last write of the blob store stood for it. A paused clinic writes nothing.

**Fix.** The first start on such state counts no outage, unless the blob store is a copy. On the cluster the restart then took 2 s.

**Cost.** A restart loop that returns to a filesystem snapshot of 0.1.0 each time dials at once, until the coordinator blocks its address.

**Test.** `test_idle_time_before_the_upgrade_is_not_an_outage` in `tests/clinic/test_coordinator_link.py`
