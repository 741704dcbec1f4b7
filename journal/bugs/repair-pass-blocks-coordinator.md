# With a promoted release, the coordinator did not recover from an outage

Found by a model tester at the limits, with 372 clinics and 100 releases. After a 30 s outage of the coordinator's link, repair passes of 7 s ran back to back on its loop.
Each outlasted the clinics' connection timeout, so no holder could reconnect and end them.

**Cause.** For each released version without a live holder, a pass read every clinic and, for each, every lineage of its release. The search for a third holder also read every inbound clinic for each version,
and `status` read every release for each lost one.

**Fix.** `ServingIndex` reads the fleet once for each expert, and keeps the result until a record or a clinic's report changes it. The other two searches run once for each call.
At ten times the clinics and releases, a pass took 75 to 85 times the function calls, and now takes under 10 times.

In the tester's case, on a machine with a load of about 50 on 32 cores, all 372 clinics were live and nothing was under-replicated at the first check, 15 s after the outage. The coordinator had used 3 CPU-s.
The same holds after a restart of all storage peers. It was not run with 1,200 clinics. A pass still visits every version that lacks a holder.

**Test.** `tests/coordinator/test_outage_cost.py`.
