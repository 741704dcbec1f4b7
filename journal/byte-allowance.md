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
