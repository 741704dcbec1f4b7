# Automatic failover

**Problem.** A standby had to be started by hand, the last process to start won, and the clinics found it only after a
timeout and a handshake each. The target is a round that takes at most 5 s longer.

**Safety is unchanged.** Epochs fence the old coordinator as before. The lease only decides when to try.

| Question | Options | Choice |
|---|---|---|
| Who detects the failure? | The standby probes the coordinator; the coordinator sends heartbeats; the witnesses probe | The witnesses. A standby's own view flaps when only its link fails. Heartbeats would cost bytes without a standby, and need a second failure detector. |
| How does the standby learn? | It polls; the witnesses push each change | Push, which costs nothing while all is well. |
| Pre-vote | A new request; recovery's first question | That question changes nothing, and a witness's view travels on the same connection as its answer. |
| Where does the standby's log come from? | A witness; the active coordinator | The coordinator: a round is 1.2 MB at 1,200 clinics, or 1 s of a 10 Mbps uplink (calculated). The witnesses name its address. |
| How do clinics move? | Redial; TLS resumption; stay connected to every coordinator | Stay connected. The standby announces its epoch, and the Hello follows without a handshake. |
| The fenced process | Exit with code 3; become a standby | A standby. Otherwise one long pause leaves the network without one. |

**Probes within the allowance.** Five witnesses probing every 0.25 s cost 24 MB an hour, against 6.7 MB for eight clinics
with the default model (calculated). A fast and a slow rate, chosen by the round's phase, fail because an hourly round may
last 30 minutes. The interval is instead proportional to the time since the round opened, so the count grows with a logarithm,
and it is fast exactly when a round is at its peak.

**Overload.** A busy coordinator answers probes late, and its successor would be busier still. The lease's grace is 0.5 s,
plus 0.5 ms a clinic, plus twice the longest delay of the event loop in the last 10 s.

**What went wrong.**

- Two candidates that waited for the last witness started together. A candidate now yields for 1 s to each connected
  coordinator that precedes it, counted again whenever a witness connects.
- A running standby would have accepted founding and recovery tokens without the ledger, as a waiting coordinator must. It now
  refuses enrolments.
- A standby that had written batches and then adopted a snapshot briefly believed its history complete, so a late retry could
  have been told that it was never saved. Found by reading; the lookup now waits for that write.
- The launcher polled for results, and lost a round that closed just before a kill. It now holds a request open at each
  coordinator.
- The mutation "the lease never lapses" survived 25 s partitions, because a witness closes a silent connection after 15 s. The
  rule that catches it bounds the takeover time.

**Measured**, with `cluster up --model synthetic --standbys 1 --latency-ms 20:80` and two faults of each kind, on a
32-vCPU machine that other jobs kept overloaded:

| Clinics | Usual p99 | Kill: takeover; p99 | Freeze: takeover; p99 | Inclusion in those rounds |
|---|---|---|---|---|
| 24 | 0.9 s | 0.4, 0.4 s; 1.7, 1.7 s | 1.6, 1.6 s; 2.9, 3.0 s | 100% |
| 200, 5% paused | 3.1 s | 0.7, 0.5 s; 5.1, 4.9 s | 2.2, 2.5 s; 6.8, 6.7 s | 100% |
| The same, at a load average above 100 | 2 to 12 s | 0.7, 0.6 s; 5.2, 7.7 s | 2.9, 3.1 s; 10.5, 11.3 s | 100% |

With 1,000 simulated clinics, a kill costs as much as a freeze ([figures](#measurements-of-release-010)).
The first save after a takeover came 1.7 s late, while the standby and two driver processes handled 1,000 Hellos, and then all
lineages sealed together. A cheaper Hello is the next step.

A kill resets the connections, so its cost is recovery's six round trips. A freeze adds the probe and the grace. A cold
start reads and replays the tail in 0.5 s at 1,200 clinics, which is what the warm state saves by itself.

## A replaced coordinator's stale reads

The independent check at 40 clinics reported 158 violations from one cause. A coordinator that was cut off and replaced answered
`/v1/ledger` with an empty page for 3.4 s, while clinics returned receipts for later records. No data was lost, but the answer was wrong.

| Option | Verdict |
|---|---|
| A read index: ask a majority before each empty page | Exact, but 2 kB a read. A client that polls once a second would use up a small network's allowance within minutes. |
| Answer only while a majority was heard within the lease's terms | Chosen. It costs no bytes, but the witnesses must now probe whenever a standby is configured, not only while it is connected. |

Unlike the epochs, this rule relies on time. A reset that only the witnesses see ends the lease at once, and leaves a window of one
probe interval and a grace in which the end is stale. The records themselves are always a committed prefix. Commands now choose
the coordinator with the highest epoch. The same schedule then had no violation.

## A freeze late in an idle hour

The allowance of a small model covers a witness's probe only every 10 s or more between rounds, so a takeover took 12.5 s. Nobody needs the
coordinator for most of that time. A standby now has the witnesses probe it when a round is overdue, or when an operator's command has had no answer.
Continuous probes by the standby alone would have cost 2.5 times less than the witnesses', which is not enough (calculated).

With 6 real clinics, the built-in model and a freeze after 300 idle seconds, `round open --cluster` and its round took 2.6 s, against 1.3 s
without a fault (one run, loopback, busy machine). A contribution through a clinic's API still waits for the periodic probe.

## Measurements of release 0.1.0

`python -m benchmarks.failover --faults 4`, once, on a 32-vCPU AMD EPYC VM at a load average of about 50. Every contribution was merged.

| Clinics | Usual round | Kill: takeover; round | Freeze: takeover; round |
|---|---|---|---|
| 200 | 2.3 s | 0.3, 0.4 s; 2.7, 2.7 s | 1.4, 2.5 s; 3.7, 4.4 s |
| 1,000 | 3.9 s | 0.2, 0.2 s; 7.6, 7.8 s | 2.5, 2.6 s; 7.8, 7.5 s |

## The lease in 0.4.0

2. If it is configured with several coordinators, the witness probes the holder: after 0.25 s of silence early in a round, and more rarely
   later in it. The lease ends when the connection closes, or one grace period after a probe has failed. That period is
   0.5 s, plus 0.1 ms a clinic, plus twice the holder's longest recent silence. It sends heartbeats while it reads a backlog. A silence in which the holder computed counts in full
   for 10 minutes, also in its next recovery and epoch, so that slow work cannot cause a loop of takeovers. A standby has the witnesses probe at once
   when a round is 0.5 s overdue, and up to 8 times an interval when an operator turns to it. Commands with `--cluster` do so, and wait for
   the takeover.
