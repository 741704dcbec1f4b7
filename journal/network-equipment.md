# Nodes behind load balancers, proxies and NAT

**Problem.** Every test had run as root, on direct connections. Testers, which are models, tried hospital layouts and found five faults.

| Fault | Cause | Change | Result |
|---|---|---|---|
| An unprivileged coordinator exited after five TCP health checks | Recent kernels refuse `SO_ATTACH_FILTER` without `CAP_NET_ADMIN` | The packet filters are deleted | No exit in 45 s of checks |
| A balancer's health checks locked out its clinics | Reconnections were counted and blocked by IP address | A client without a valid key is not counted or blocked | After 720 checks, a restarted clinic reconnects |
| A proxy could not route by server name | The name's presence and letter case carried protocol state | Every handshake has the dialled name | See the trial below |
| Behind a proxy, healthy holders stalled, and uploads repeated | The first hop's TCP acknowledgement was taken for delivery | See below | No stall at 3 Mbit/s; 1.05 times the bytes uploaded |
| A cut-off clinic stayed cut off at a new address | Its peers redialled the old one, and it had no role that would name the new one | The coordinator sends the address to those that report it | |

Catching the filter's error was rejected: the block itself was the second fault.

## Trial

One run, with every process stripped of its capabilities: HAProxy on port 443 routed by server name to a coordinator, a standby and four clinics, with a health check every 0.2 s. A fifth clinic used
an HTTP proxy, and a sixth was behind nftables NAT. All six saved contributions. After a kill of the coordinator, the standby had them all in 0.3 s, and rounds went on after a restart of HAProxy.

**Open.** A client that floods bare handshakes with a valid key can be slowed only by its address, so it delays the commands of others behind the same balancer.

## Stalls behind a proxy

A probe waits in the proxy behind the upload, while the kernel reports it as delivered. A longer timeout alone cannot work, because the wait is the proxy's
buffer divided by the link's rate: 5 s for a 2 MB upload at 3 Mbit/s. It also needs the node to know of the proxy, which it does not for a load balancer.

So the receiver of bulk data sends a 10-byte frame every 0.2 s of a transfer. That is evidence from end to end, whatever lies between, and it replaces a probe and
its answer. With `HTTPS_PROXY`, which is a declared fact, an acknowledgement also stops counting as delivery: the proxy's other connections share the modem's
queue, and a connection to a dead machine would never be closed. Cost: such a clinic notices a paused holder after about 4 s instead of 0.7 s.

Not solved: behind a proxy the uplink estimator sees the LAN, so priorities between connections are lost.

## One port

| Option | Verdict |
|---|---|
| Peek at the ClientHello, and pass the socket to one of two listeners | Needs a parser, and a wait for a split record that the event loop cannot express |
| Another server name for enrolment | Needs a second DNS name, and fails for IP addresses |
| One handshake with an optional certificate, and ALPN | Chosen. aiohttp runs on the finished stream through a 50-line transport, which replaces the enrolment port's own accept loop, TLS context and metering |

Both ports serve both protocols, so an existing network can close one without a migration.

## Byte counters

gVisor returns a `tcp_info` of zeros, and old kernels a short one. A socket that has finished a handshake without a sent byte therefore has no counters, and the process's own
count is used. It was tested with a substituted `getsockopt`, not under gVisor.
