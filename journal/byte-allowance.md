# The coordinator's byte allowance

**Problem.** P3 must hold for any configuration that is accepted, and with a tiny model the protocol's own messages come
near 10% of a full exchange.

**Metering.** Counting in the application would miss TLS and TCP/IP headers, which are about half of a small message. The
meter reads each socket's `TCP_INFO` instead, and adds 52 bytes a segment.

**Reservation.** 10 KB a clinic, 3 KB a contribution and 7 KB a merge, plus twice the shared parts. Probes get up to 45%
of the rest and history copies 10%; the shared sample gets what remains.

The first estimates (12, 4 and 10 KB, with fixed shares) refused the default model on 3 to 5 clinics, although such a
network uses 2.1 to 4.6%. With the present ones, measured over 12 rounds with pauses at or near the smallest accepted size:

| Clinics | Expert | Median share | Worst |
|---|---|---|---|
| 8 | 8 KB | 2.8% | 4.5% |
| 24 | 5 KB | 4.4% | 6.3% |
| 100 | 4 KB | 4.8% | 6.9% |

**A leak that the budget missed.** With peer links cut and hourly rounds, each blocked contribution asked for new holders
every 8 s: 3.4 kB/s measured, or 12 MB a round against an allowance of 5.9 MB. A clinic now asks once per round for each,
and otherwise once per two idle probe intervals in all.

**API floods.** The reservation assumes 8 contributions per clinic and round, and even a refused one costs 1.8 kB. A fixed
quota per clinic would have refused a client that contributes to all 64 experts while the network had bytes to spare. The
coordinator watches its meter instead, and throttles the clinics' APIs at 70% of the allowance.

That was not enough. The last independent check let clients poll for a future version between two rounds, up to the 70%;
the next round then added its own 37%, for 10.72% of a full exchange. Optional traffic now stops wherever a whole round
would no longer fit behind it, shared updates are accepted against the live meter, and a clinic repeats a futile head query
at most once per probe interval.

**An expired certificate.** Following the runbook by hand showed another leak. TLS 1.3 delivers the coordinator's alert after the
client's handshake, so it looked like a lost connection and was redialled every 0.3 s: 10.8 kB/s measured, or 38 MB an hour
against an allowance of 2.5 MB. Rejections and refusals now back off to 5 minutes.

## One limit at the link

**Problem.** Each leak above got its own limit, and two more reached 13 to 20%: reads retried against peers that reset
connections, and a coordinator in a crash loop, at 0.3 MB a restart on three clinics.

**Requests.** The broadcast throttle depended on every caller asking, and lagged the meter by up to 1.2 s. A fixed quota had
been rejected above. Credit has neither fault: the link charges each message that a round does not reserve, and asks for more
when half is spent. A clinic's total may not exceed what remains for the others, so one flood takes at most about half.
Repeats of `Held` are dropped instead of queued, because a late one could overtake the report of that blob's loss.

**Restarts.**

| Option | Verdict |
|---|---|
| Long restart delays in the systemd units | It depended on the service manager, and still exceeded small allowances. Removed. |
| The coordinator stores its meter on its disk | The disk may be lost, and a standby does not have it. |
| A ledger record of the use | It would move sequence numbers at arbitrary times. |
| A field in each batch's header | Chosen. The shared parts' transfers are written ahead. |
| The coordinator refuses clinics | The handshake is already paid for, and a stopped coordinator's resets count too. |
| Each clinic has a fixed share for reconnections | It would delay a clinic's third restart while the network had megabytes to spare. |
| A debt at the clinic, which the coordinator settles while it has room | Chosen. The clinic stores it, which also bounds its own crash loop. |

Most of a restart was the reload of the shared parts, which now needs room in the allowance. A Hello goes only to an active
coordinator and is compressed, and recovery reads only the batches that the local copy lacks.

**Wrong guesses, all caught by the simulation's byte count.** The debt limit first came from the coordinator, which a crash
loop never lets speak; it now follows from the genesis record. A settlement forgave attempts that no meter had seen; the
clinic now reports them. The limit's floor of 16 KB was not deducted from the budget.

**Reservation.** Rounds now measure 37 to 39 kB a clinic, with all 64 heads (8 and 60 clinics, 16 KB experts, no shared
updates). The estimates are 10 KB a clinic, 2 KB a contribution, 4 KB a merge and 0.3 KB a head: 49 to 77 kB. Probes get at
most 30% of the rest.

**Standbys.** A directed schedule wiped two coordinators alternately, and counted the bytes of both machines: 9.4% and 10.08% at 8 clinics with 16 kB
experts, and 10.16% with 8 kB. The budget reserved one debt a clinic, but clinics and witnesses have one for each coordinator. Dividing the limit among
the addresses would have delayed the second failover of a small network. The coordinator now learns the number of standbys from the witnesses, and
reserves their debts, up to 45% of the spare bytes. The schedule then used 6.8%.
