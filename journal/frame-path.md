# The frame path

**Problem.** Frames were 33% of a coordinator's CPU time at 1,000 clinics (`control_plane --deployed`, a `SIGPROF` sampler). The aim was a third of that.

## Roofline

Counted in one such round: 9,000 writes, 12,000 reads, and 60 MB of shared updates. Only 1,800 of the writes were probes, where we had expected a third.
A bare `SSLSocket` with cold caches takes 13 µs to send and 9 µs to receive, so those frames need 0.23 s and the updates 0.04 s, of the 1.15 s spent.
On the running coordinator, `perf` showed more: the kernel and OpenSSL were 16% of the thread, or half of the frames' cost. **No change within one thread reaches a third.**

## Changes

`python -m benchmarks.frames`, 1,000 connections, on idle cores of an AMD EPYC, in alternating runs: three of 49f2097e, and two of 649852da.

| CPU time of a frame | 49f2097e | 649852da | Bare socket |
|---|---|---|---|
| Send | 36 to 45 µs | 21 to 23 µs | 12 to 14 µs |
| Receive | 19 to 23 µs | 16 to 18 µs | 8 to 10 µs, without epoll |

The first three changes below were measured only together. With them (000ce11b against its parent), a round of `control_plane --clinics 1000 --deployed` took 3.52, 3.38 and 3.08 CPU-seconds instead of 3.75, 3.48 and 3.41,
in three simultaneous pairs on a machine with a load of 100. The frames' share fell from 33% to 30% (one run each). 3,000 clinics reconnected no sooner: 10.8 and 9.7 s, against 10.7 and 9.4.

| Change | Its effect |
|---|---|
| A frame pays its tokens when it is queued, and a round's grant has a short path | The limiter's second queue and its prepaid balance go. It was 2.9% of the profile, and is under 1.4%. |
| One epoll and one buffer for all streams | One system call finds all backlogs, instead of a `poll` after each read. The special case for uvloop's resets goes. |
| Plain integers for the kinds, and one parsing loop | The connection was 4.2% of the profile, and is 3.0%. |
| The meter keeps two sums instead of a deque of reads; Zstandard's contexts are reused | The deque was 0.8% of the profile. A Hello's decompression fell from 63 to 22 µs. |
| A burst starts at 1.05 times the peer's declared downlink, which is dropped if no queue has formed after 0.5 s | A 667 kB blob to a 25 Mbps clinic: 0.32 s instead of 0.40 s at a round trip of 80 ms, and no retransmission instead of 26%. No gain in time at 20 or 50 ms (`benchmarks.links upload`, medians of 40 to 56 transfers). |
| A closed receive window counts as a delivered probe | A paused receiver of a large upload stalls within 0.8 s, instead of six timeouts (simulated). |

## One mechanism for the bandwidth cap

`link.enforce` had two pacers, which held copies of the frames, beside the uplink's token bucket and the receiver's `LIMIT` frames. Those two now enforce it alone, within 4% over four peers (simulated).
The receiver delivers at once, and suspends its senders while it is over 0.2 s ahead.

Background downloads no longer pause during an upload of over 1.5 s. That saved their acknowledgements, up to 7% of a rural uplink (calculated), but only in back-to-back rounds.

## Not built

| Option | Finding |
|---|---|
| `SSLObject` with memory buffers, for one `recv` instead of two | 7.6 to 8.7 µs against 9.2 to 9.6, and each connection keeps its largest buffers. Shared buffers would serialise the handshake threads. |
| A thread for the system calls | It needs the GIL back after each, which takes up to the switch interval of 0.5 ms (calculated). |
| Heartbeats from the clinics instead of probes | At most 3% of the coordinator's time (calculated), and a later detection. |
| Handshakes without the authority's certificate | OpenSSL appends it on both sides: 630 bytes, and a second certificate to parse. Python cannot turn that off. |
| More handshake threads | 600 handshakes took 0.99, 0.55 and 0.79 s on 1, 3 and 6 threads (OpenSSL 3.0). |
| Longer timeouts on an oversubscribed machine, by counting stalled peers' late answers and ignoring keepalives | [clinic-cpu.md](clinic-cpu.md) has the false stalls. Our one comparison, of 130 clinics on two shared cores, was too noisy: rounds took 23 and 41 s without it, and 27 and 61 s with it. |
| No uplink estimate, or fewer rules in the failure detector and the limiter | [transport.md](transport.md) and [token-waits.md](token-waits.md) record the failures that led to most of them. We did not repeat those runs. |

## Reconnection

The target of 20 s for 12,000 clinics leaves 1.7 ms each, and is **missed**. At 649852da, all had their TCP connections after 36 s, and not all were live after 42 s, when the run's timeout ended it. The main thread was 85% busy.
A profile at 6,000 clinics on a busy machine had 2.6 ms for each: 1.0 in the transport, 0.9 in the Hello and the interrupted round, 0.25 in garbage collection, and 0.25 in the start and the ledger's replay.
Each system call of the accept path releases the GIL to the handshake threads, and costs several times what it does alone.

What stands in the way of both targets is the one process. TLS would have to end in front-end processes, which pass batches of frames. [It now does.](front-ends.md)
