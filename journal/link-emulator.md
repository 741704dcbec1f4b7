# Links outside the nodes

## Problem

The first release's times were measured with each node's own pacer as the network. That pacer sends by priority, never
drops, and is off by default. In a preliminary study with 20 clinics and 20 MB experts, kernel FIFO queues of 100 ms took
the round from 19.5 s to between 28.5 and 32.9 s, and inclusion from 99% to 95%. So the published figures described a
configuration that nobody would deploy, on a link that nobody has.

## Rates

| Option | Outcome |
|---|---|
| `htb` classes on loopback, by 127.x.y.z source | Used in the preliminary study. Needs `source_host` in the configuration and changes the machine's own `lo`. |
| A queue on the node's own device | Not built. TCP small queues limit each socket to a few packets in its own machine's queue, so the queue would never fill. |
| A FIFO computed in the forwarder | Not built. It is three lines, but then nothing independent of our code enforces the rate. |
| `tbf` in a router namespace for each node | Chosen. Routing detaches a packet from its socket. `tbf` splits a large segmentation-offload packet, where `htb` sends it whole. |

With a namespace for each node, any program runs unmodified: older releases, Flower and the star use the same links. A
user namespace owns them all, so nothing is left behind after SIGKILL.

## Delay

The kernel used has neither `netem` nor `fq`, so no queueing discipline or BPF program can hold a packet for a set time.
`wirefilter` was not tried, because it handles every 1,500-byte frame by itself: 15 GB a round would be 10 million frames and
their acknowledgements. The forwarder reads TUN devices with segmentation and checksum offload, so a burst is one read and
one write, and it wakes once a millisecond rather than once a packet.

The wrong guess was that bytes would set its cost. One connection at 1,000 Mbps costs 3.8 CPU-s per GB, and one at 25 Mbps 60
to 90: on a virtual machine a wake-up costs 50 to 100 microseconds, so a forwarder with any traffic takes 5 to 8% of a core.
TCP also sizes its bursts to one millisecond of its rate, which is two segments on the slow links. A native forwarder would
save neither cost, so it is Python. With 200 clinics on 13 machines, 2.6 GB a round, it took 0.6 cores a machine, including the
kernel's routing and receiving that run in its system calls.

One forwarder carries about 700 Mbps of slow connections, which made the star's 2 Gbps server 2.6 times too slow. A site over 500 Mbps now
has a TUN queue in every forwarder.

## Between machines

The machines' own network handled only a few hundred Mbps of 1,500-byte packets for each core. The forwarder therefore sends
one datagram for each destination every 5 ms. Each packet carries the time at which it is due, and the receiver converts it with the least
clock difference that it has seen, so batching and jitter below the delay change nothing. The first version counted
loss as batches sent minus batches received, and reported 1.6%, which was traffic to machines that had already stopped.
Sequence numbers show 0.01 to 0.2%.

The emulator errs only towards slower: on busy virtual machines 1% of the packets were 8 to 24 ms late, and 25 to 48 ms under `int4`.

## Measuring from outside

"All experts current" cannot come from the coordinator, which would have to trust the clinics' reports. Each machine polls its
clinics' `/v1/experts` five times a second, and the ledger says which versions a round committed. The same samples give a
second round time, which spans a change of coordinator. It was 0.0 to 0.16 s above the coordinator's in the first runs, as the polling
interval predicts.
