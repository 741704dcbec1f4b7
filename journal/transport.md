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

The design asks for verified chunks. A per-chunk manifest that the ledger does not authenticate protects against nothing
that TLS and the sender's own verified read do not, and an authenticated one would make the digest differ from the BLAKE3
of the served file. Receivers verify the whole blob, and on a mismatch start again at the next source. The cost is one
wasted download behind a faulty relay.

## Shaping in the process

Kernel shaping needs root, and cannot add latency on a kernel without netem. The operator's bandwidth cap is a token
bucket anyway, so `--shape-links` uses it, and charges TLS and TCP/IP headers for a 1,500-byte MTU. That makes a rural
upload 17.9 s against the bound's 17.0 s. Outside counters showed the uplink at 1.00 x its rate over 5 s, but the downlink
at 1.8 x, because it is paced behind the socket; a receiver now asks for one chunk at a time while 0.25 s are queued.
