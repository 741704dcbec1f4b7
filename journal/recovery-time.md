# Recovery time of a large network

**Problem.** In [the third check](final-check-3.md#findings), one round of 1,000 clinics took 144 s. The first guess, the back-off, explained a small part.

## The round of 144 s

From the logs, in seconds of the schedule:

| Time | What happened |
|---|---|
| 162 to 208 | Two one-way partitions, a paused coordinator, kills of all witnesses and of 120 clinics, old disks for both coordinators, three paused witnesses, a wiped witness, and the power loss of all machines. |
| 208 to 254 | No epoch could start. The wiped witness did not vote yet, and the schedule's random pauses held another from 205 to 253.8 s. Recovery needs four voters or all five. The epoch began 0.3 s after the pause. |
| 254 to 269 | The standby took over from a coordinator that was busy with 1,000 new sessions. Then all clinics lost power. |
| 277 to 284 | The restarted clinics waited 7 s for the first coordinator and 14 s for the second, after an outage of about 10 s. The second was the active one, so the first took over. |
| 284 to 295 | Clinics joined at about 100 a second. |

| Cause | Change |
|---|---|
| The wait is a tenth of the time since the stored last connection. That record was not fsynced, so a power loss set it back by a minute. | It is overwritten in place and synced: one block every 5 s. |
| The addresses waited in turn, in the configured order. | The last active coordinator goes first. |
| Under uvloop, a listener accepted one connection in each loop iteration, so a busy node hardly accepted any. | A batch follows, in proportion to the iteration's length. |

These changes were not measured with 1,000 real clinics. **Unchanged:** 1,000 simulated clinics that start their sessions at once take about 1.4 CPU-seconds, against a
lease grace of 2 s, so a slow machine can still lose its lease then. A clinic with an empty disk and the built-in model still waits 12 s for each address.

## 12,000 clinics

One run each, on a shared machine on which the coordinator got about a third of a core.

| Code | Result |
|---|---|
| Before | 6,497 clinics had joined after two rounds. The others were still timing out in the accept queue. |
| With accept batches | All joined. 77 s after the kill there was no epoch, and 2,000 sockets for 19 CPU-seconds, mostly of handshakes. The queue held more than the dialers' 10 s. |
| The same, 3,000 clinics | No round closed in 140 s. `lookup_identity` took 86% of the CPU: each repeated declaration scanned every unwritten record. |
| Batches by wall time, on a fifth of a core | Only 2,821 clinics took part in the first round, for 47 CPU-seconds: each batch lengthened the next iteration, until handshakes timed out. Batches now follow CPU time. |
| All changes | After the kill, the epoch began in 34 s, all 12,000 were live after 277 s, and the round closed with 95,672 contributions after 289 s and 85 CPU-seconds. |

Unwritten batches now get an index at their first lookup, and the handshake's timeout grows with the fleet as the probes' does. The benchmark's
witnesses lacked that longer timeout, which real ones share with their clinics, and all five disconnected during a long loop iteration.

**Not achieved.** A session costs about 4 ms, three quarters of it in OpenSSL's handshake on the event loop. Before the kill, the saturated coordinator
had admitted only about 7,400 clinics to its second round: a new process has the 10 s timeout, and one loop iteration took seconds.
