# Transport

**Problem.** 1,000 processes must fit one machine, a paused peer must be noticed in about a second while a rural upload
takes 17 s, and half of the clinics accept no connection.

## Frames instead of HTTP between nodes

A preliminary study measured 124 µs of CPU per aiohttp request against 52 to 60 µs for length-prefixed frames. HTTP also
cannot call back over a client's connection. With calls in both directions, an upload is a pull by the holder, so one
resumable download routine moves every blob. aiohttp serves the local API only.

## The TLS socket

The first version used uvloop's TLS transport. Measured on 200 clinics with 64 KB experts: the busiest holder (about 200
connections) took 68.5 MB PSS, about 280 KB per connection, and at 1,000 clinics holders reached 460 MB RSS. The
transport keeps a 256 KB read buffer and two growing memory buffers per connection. Driving a non-blocking `SSLSocket`
with one shared read buffer brought that holder to 39.3 MB. It also lets the meter read each socket's kernel counters just
before the close; the duplicate descriptors that this needed before had capped the coordinator at 9,900 clinics.

## Liveness

No fixed timeout suits both a 17 s upload and a pause. Calls have none; a silent connection is probed instead. Silence is
counted in timer ticks, so that a process that was itself paused does not blame its peers on waking.

## Chunks are not verified one by one

The first plan had verified chunks. A per-chunk manifest that the ledger does not authenticate protects against nothing
that TLS and the sender's own verified read do not, and an authenticated one would make the digest differ from the BLAKE3
of the served file. Receivers verify the whole blob, and on a mismatch start again at the next source. The cost is one
wasted download behind a faulty relay.

## Shaping in the process

Kernel shaping needs root, and cannot add latency on a kernel without netem. The operator's bandwidth cap is a token
bucket anyway, so `--shape-links` uses it, and charges TLS and TCP/IP headers for a 1,500-byte MTU. That makes a rural
upload 17.9 s against the bound's 17.0 s. Outside counters showed the uplink at 1.00 x its rate over 5 s, but the downlink
at 1.8 x, because it is paced behind the socket; a receiver now asks for one chunk at a time while 0.25 s are queued.

## Real links

The sections above describe the first design, whose times were measured with its own pacer as the network. Behind kernel FIFO
queues of 100 ms, with default settings, a preliminary study found rounds of 28.5 to 32.9 s where self-pacing gave 19.6 s. At
3 Mbps, probes queued behind data, healthy holders were declared stalled, and 3 contributions were saved in 130 s.

All figures below are from `python -m benchmarks.links` or `peermoe benchmark round --emulate-links`, on a 32-vCPU VM whose load
average was 20 to 90 from other work. They are single runs unless a range is given.

### Ordering uploads without knowing the rate

| Option | Why it was or was not chosen |
|---|---|
| `TCP_NOTSENT_LOWAT` alone | Orders one connection. It cannot tell a full uplink from a slow receiver, so across connections it either shares fairly or lets one rural clinic block a hospital. Kept as the per-connection limit. |
| A node-wide window of rate x (round trip + target) | A download's queue delays the upload's acknowledgements, which halves the rate and lowers the estimate in a spiral. Rejected by calculation. |
| Admitting k connections at a time | BBR sends a whole 182 KB blob in its first round trip, so even k = 1 overflows the queue. Rejected by calculation. |
| Timestamps in frames, for one-way delay | On a busy machine, scheduling delay looks like a queue. The kernel's round trips do not have that noise. |
| A token bucket at an estimated rate (chosen) | It is what made the self-paced figures good. The estimate falls only when three quarters of the busy connections see a queue or a loss. |

Eight blobs of 182 KB on a 10 Mbps uplink with a round trip of 50 ms take 1.27 s on the wire. Once the rate is learned they take
1.28 to 1.35 s and finish in priority order, whether 1, 10 or 100 Mbps was configured. The first round of a process takes 1.5 s
with the right rate, 1.6 s with 100 and 2.6 s with 1.

Wrong guesses, in order:

- **Raising the rate while no delay shows.** A 182 KB flow ends before the kernel's smoothed round trip moves, so the rate ran
  away and one round in three retransmitted up to 734 KB. It now rises only from bytes that were delivered.
- **A peak over 200 ms as the floor.** When the downlink's queue drains, acknowledgements arrive faster than the uplink sends. A
  4 Mbps link measured 5.2, and the floor held the rate above the link, with 170 ms of delay. The peak now spans 500 ms, and loss
  overrides the floor.
- **A majority is enough.** A 400 Mbps relay whose clinics all had full downlinks cut itself to 160 Mbps. One connection without a
  queue now proves that the uplink is clear.
- **Busy connections are enough evidence.** Under CUBIC every rural downlink is always full, so a 1 Gbps relay settled at 210 Mbps
  and its last clinic took 5.9 to 6.7 s instead of 4.1. It now probes an idle peer, whose prompt answer proves the same: 4.4 to
  4.9 s. A slow event loop can only make that answer late, never falsely prompt.
- **Any retransmission is congestion.** With 1.2% of random loss, eight blobs of 1 MB took 7.3 to 9.6 s instead of 6.8. Loss now
  counts from 10% of a sample, and a delay alone lowers the estimate to no less than 95% of its recent peak before the cut: 6.9 s
  with loss and jitter. Blobs of 182 KB went from 1.4-1.7 s to 1.3-1.5 s.
- **A larger target uses the link better.** At 4 Mbps, targets of 30, 45 and 60 ms gave 9.0 to 9.5, 9.3 to 9.5 and 9.0 s against
  8.9 s on the wire, while control frames waited 22, 27 and 46 ms. It stays at 30 ms.

### The downlink

Receiver-driven windows need a rate and waste credit on relays that are still waiting for their own source. Clamping the TCP
window would hold up control frames on the same connection. Suspending background flows by one frame needs no estimate. Eight
urgent blobs from two peers, against 56 background ones from a third, take 0.58 to 0.61 s on 25 Mbps; the wire needs 0.54 s.

Background flows resume when the urgent ones use too little of the link. With a quarter as the threshold, a CUBIC flow in slow start
never reached it, and the urgent blobs took 1.5 to 4.3 s. With a sixteenth they take 1.1 to 2.0 s.

The sender's congestion control still decides the downlink's queue. With one BBR flow, control frames from other nodes wait 25 to
45 ms in the median and up to the queue's 100 ms.

| Change, with 20 clinics, int4 steps of 531 KB and links at 0.4 x | Round time p99 / bound |
|---|---|
| Flows, with an upload slot for each blob | 1.61 to 2.33 |
| A slot for each peer, and the estimator's last two corrections | 1.35 to 1.69 |
| Background refresh suspended during a long upload, and cuts of 9% instead of 15% | 1.27 to 1.35 |

With a slot per blob, a relay refused most of its clinics' 64 requests. They turned to six holders at once, which overflowed
their downlinks.

The target of 1.25 with 5% paused is not met. Twenty clinics at 20 MB on four machines gave 1.54, before the correction for random
loss and on an emulator that lost packets. After it, 8 MB on links at 0.4 x gave rounds of 1.15 to 1.61 at a load average of 100 to 360.
One run in which a tracing error had frozen the estimate at the right configured rate gave 1.21, at a load average of 40 to 60, so the
estimator's cost in whole rounds is still unmeasured. With 200 clinics on links at 0.05 x, that frozen variant gave 1.90. The slowest
clinics there had returned from a pause and fetched their bases first, and several steps committed together at the end of the round.

### CPU

A download on a slow link woke its process for every packet, although TLS can use only whole records. `SO_RCVLOWAT` would need
the number of bytes that OpenSSL has already taken. Instead, a stream that has received part of a record is polled every 20 ms
while a flow is open. Receiving 11.6 MB at 25 Mbps fell from 450-540 ms of CPU to 160-200 ms. Serving 704 blobs of 182 KB to 11
rural clinics takes 0.9 to 1.0 s, of which the TLS writes, with the emulated link's kernel work, are 0.36 s.

### Liveness

A paused process's kernel still acknowledges, so an acknowledged probe without an answer is strong evidence, and an unacknowledged
one behind moving bytes is none. That split lets the margin fall from 0.6 s to 0.45 s (0.3 s for leases) and removes the need to
guess queueing delay. A pause is noticed after 0.75 s at a round trip of 50 ms.

The first version fed every late answer into one shared percentile. After three short pauses, detection took 3.9 s. A late answer
now counts for its own peer, and the shared value takes one sample per peer.

An answer that is lost on a congested uplink waits for a retransmission timeout, which looked like a pause nine times in four
rounds. A suspect is now probed twice more, so that a later segment shows the loss; the next two runs had no false verdict, but
also had less loss.

### Idle connections

Closing after 300 s made every hourly round pay for handshakes and slow start. Connections now stay open, at 45 KB each. Kernel
keepalives would be cheaper than probes, but do not pass a proxy. Probing the coordinator every 25 s would exceed the allowance of
a small model with daily rounds, so a clinic shortens its interval only after a drop.

Daily rounds were refused because fast probes were budgeted for the whole deadline, which is half the interval. They now cover
four times the estimated training time.

### Access keys

| Option | Why not |
|---|---|
| The coordinator tells holders who may fetch | A frame per holder and merge, which can arrive after the fetch. |
| A signed plan | It must name every contribution, or it opens other cohorts' too. |
| A key from a holder's secret | A reducer's cached copy would have no key. |

A key from the content needs no state: whoever has the blob can check it. It must also guard `Reduce`, since a sum of one term is
that term, and `Store`, since a holder forwards what it already has.

## False stalls in the first burst

With a configured uplink far above the true 3 Mbps, the first burst retransmits about 450 KB. In 5 of 12 runs on a busy machine a healthy peer was then marked
as stalled, and 3 to 10% of the bytes were uploaded twice. A log of each stall showed two causes:

| Cause | Change |
|---|---|
| A holder's probe was acknowledged, but the author's answer was lost in the author's full queue. | A clinic waits longer if the kernel's round trip has risen since the probe. |
| The author's own probe was lost, and its uplink counted as congested only in earlier ticks. | Congestion at any tick since the probe counts. |

Together they gave no duplicate in 41 finished runs; one further run printed nothing within its 30 s. A paused peer is still noticed after 0.76 s.
The change came after the fleet's timings, which were not repeated.

## Measurements of release 0.1.0

Measured with release 0.1.0, on emulated links with queues of 100 ms, on a 32-vCPU AMD EPYC VM that other work kept busy. The first table has a
round trip of 50 ms, blobs of 182 KB and the default configured rate of 100 Mbps. Ranges cover three to five runs on open
connections. The CUBIC column is for hosts without BBR.

| `python -m benchmarks.links` | Bound | BBR | CUBIC |
|---|---|---|---|
| `upload`: 8 blobs at 10 Mbps | 1.16 s | 1.39 to 1.73 s | 1.38 to 1.52 s |
| `upload --mbps 3 25`; no byte is uploaded twice | 3.88 s | 4.17 to 4.50 s | 4.19 to 4.39 s |
| The median round trip of a control frame during those uploads | 50 ms | 52 to 82 ms | 53 to 73 ms |
| `download`: 8 urgent blobs against 56 background ones at 25 Mbps | 0.47 s | 0.58 to 0.61 s | 1.15 to 1.96 s |
| `relay --mbps 1000 1000 --peer-mbps 10 25 --peers 11`: 704 blobs, for 0.9 to 1.0 CPU-s | 3.73 s | 4.06 to 4.38 s | 4.44 to 4.88 s |
| `pause`: from SIGSTOP to a failed call | | 0.76 s | |

| Whole rounds (`--model synthetic --expert-size 1.3MB --encoding int4 --emulate-links`) | Round time p99 |
|---|---|
| `cluster up`, 12 clinics, `--round-interval 12` (7 rounds) | median 3.05 s, best 2.60 s |
| The same with `--round-interval 370` (2 rounds) | 2.53 and 2.85 s |
| `benchmark round --clinics 20 --link-profile firewalled` (8 rounds; 3 Mbps uplinks) | median 5.4 s, with no stalled peer and no byte uploaded twice |

## The rules in 0.4.0

| Topic | Behaviour |
|---|---|
| Names | Every address of a name is tried, the next one 0.25 s after the last. If a lookup fails or takes over 0.25 s, the name's last answer is used. |
| A coordinator's ports | Each serves both protocols. A client that selects `http/1.1` by ALPN, or has no certificate, gets the HTTP requests of enrolment. Any other is a node. Further ALPN names give four digits of the client's key, so that its flood of handshakes delays no other at its address, or a new process's [wait](../docs/protocol.md#the-byte-allowance). |
| Between rounds | Connections stay open. A clinic probes an idle peer every 25 s, which also keeps NAT mappings. |
| The coordinator's connection | The coordinator probes it at an interval that fits its [allowance](../docs/protocol.md#the-byte-allowance), 8 s at the least. A clinic that finds an idle connection dropped probes three times as often from then on, while it has spare tokens. If that is not enough, it reports `idle_connection_dropped`. |
| Refused connections | A peer is redialled after 0.1 s, doubling to 2 s. Until then, calls to it fail at once. |
| Congestion control | BBR if the kernel offers it (`net.ipv4.tcp_allowed_congestion_control`), because it needs no slow start after an idle hour. It is restarted after an idle period, which keeps its window. To offer it, run `modprobe tcp_bbr` and add `bbr` to that setting. |

| Direction | Mechanism |
|---|---|
| Uplink | One scheduler serves all connections by priority, at a rate that it estimates from the kernel's delivered bytes, round trips and losses, and from probes of idle peers. It aims at 30 ms of queue in the modem. It skips a connection whose kernel queue holds 20 ms of data, so a slow peer delays no other. |
| Downlink | Each sender keeps the order. During an urgent download, the receiver tells its other peers to suspend background flows, unless the urgent one uses under a sixteenth of the link. |
| Both | Background refresh is also suspended while over 1.5 s of urgent uploads wait, since its acknowledgements take part of the uplink. |

| Step | Between peers | At the coordinator |
|---|---|---|
| Silence before a probe | 0.2 s, rising to 0.6 s in a long wait | 0.4 s for holders, for clinics that take longer than in the last round, and for all while many are silent; 0.2 s for relays; 0.1 s for the last tenth. Longer if that exceeds the allowance, or 1,500 probes a second. While a phase awaits over 200 clinics and 40% of the fleet, those count as late only after 2 ms a clinic. |
| Silence after the peer's kernel has acknowledged the probe | 0.45 s + a round trip | 0.3 s + a round trip |
| If the probe is not acknowledged | A further 0.2 s + a round trip | The same |

- Any segment from the peer, or any acknowledgement of the bytes queued ahead of the probe, restarts the count. A slow link is
  therefore awaited, and a paused process is not.
- A proxy acknowledges bytes that the peer does not have yet, so the receiver of a long transfer also reports its progress. Through
  `HTTPS_PROXY` no probe counts as acknowledged, and the timeout is six times as long.
- Recent late answers lengthen the timeout: a peer's own for that peer, and those of many peers for all.
- A peer is *suspect* after half that time. A small upload or a further copy then turns to the substitute, once, unless any peer has answered late within 30 s.
- Once many peers are suspect together, none is marked as stalled for 0.45 s at the coordinator, or 0.7 s at a clinic.
- The timeout is six times as long while a tenth as many peers have answered late, which shows overload; and also if the node's own uplink has
  been congested since the probe, or a clinic sees the round trip rise.
- Silence is counted in running time, unless the kernel shows that no answer is waiting, so a node's own pause marks no peer as stalled. A coordinator that hears no clinic at all
  marks none as absent.
- An upload of up to 256 KiB, and a holder's copy of any size, probe at once. They turn to a substitute after half the timeout. A holder answers only once its report has left.
- A stalled peer fails calls at once until it answers. A clinic that has found three peers' machines unreachable, and has heard
  no peer since, waits for no further handshake.
- A clinic reconnects once the coordinator has not answered a probe for 5 s, or 4 ms a clinic if that is longer. Its
  handshake may then take as long, and at least 10 s.
