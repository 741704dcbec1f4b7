# The byte meter against an outside count

**Problem.** `meter_disagrees` fired in three epochs of [the third check](final-check-3.md#findings). The guess, uncounted handshakes, was wrong.

## Two epochs: the sample was not simultaneous

A sample read the nftables counter, and then asked a busy coordinator for its meter. Both counts had started with the process:

| Epoch 13 of | First sample: meter, outside | Next sample | Last sample |
|---|---|---|---|
| The default run | 17.5, 9.3 MB | 32.7, 33.8 MB | 62.0, 63.5 MB |
| The low-rank run | 5.3, 1.5 MB | 8.6, 8.3 MB | 27.9, 28.1 MB |

The meter had missed about 2% or less. Its first reading included a burst that the earlier outside count did not.

A sample now has an outside count on each side of its reading, and the true value lies between them. An earlier, rejected rule had used the
neighbouring samples for that, and only an epoch's ends. This one applies the same tolerance to every pair of samples, so it also finds errors that cancel.

## One epoch: the meter was wrong

We dropped the packets from a coordinator to 400 simulated clinics, in a network namespace, and counted each kind of packet. After 8 s the meter
had missed 1.6 of 3.4 MB, and after 30 s 3.0 of 5.2 MB. With the opposite direction dropped, it missed less than 0.1 MB.

| Missed in 30 s | Cause | Now |
|---|---|---|
| 2.4 MB | Clinics repeat their unacknowledged data. `TCP_INFO` counts those segments, but not their payload. | Estimated |
| 0.6 MB | SYN and SYN-ACK packets of connections that never get a socket | Read from `sock_diag` and the listener's drop count. A scan took up to 25 ms, so they are 1 to 30 s apart, for 0.1% of the CPU. |
| Not measured | A closed socket keeps retransmitting | A socket that is retransmitting is closed with a RST |

Data segments that add no bytes between two readings are duplicates. A packet trace showed their size: a peer sends for 0.2 to 0.4 s after its first
unacknowledged segment, and then repeats all of that as one segment.

| Size estimate | Error after 8 s |
|---|---|
| The reads of the last 0.4 s | From 0.4 MB too little to about 0.6 MB too much (4 runs; the excess includes some sampling skew) |
| 0.3 s, without the reads before a reading after which the peer acknowledged data | At most 0.25 MB of 1.9 to 7.9 MB, and 0.11 MB in 7 of 8 partitions. These runs also read the meter four times a second. |

| Rejected | Reason |
|---|---|
| nftables, eBPF or a packet socket | Exact, but each needs a privilege. |
| The interface's counters | They include the API and every other process. |
| Clinics report their retransmissions | Late, and they include packets that never arrived. |

**Not counted.** Packets to a port or socket that no longer exists, SYNs that are answered with a cookie, and the standby's end of its connection, which the
active coordinator counts. The first two fall under [the back-off's reserve](byte-allowance.md#the-sum-of-all-reserves) only as far as they are connection attempts.

**With a standby** that takes over during the partition, three runs missed 0.28 to 0.35 MB after 8 s, against 1.9 MB before. The largest error between any two
samples, including the 6 s after the partition, was 0.51, 0.56 and 0.97 MB. We did not find its cause. An epoch of less than 7 MB could still fail the rule.
