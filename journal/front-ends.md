# Front-end processes for the coordinator

**Problem.** The coordinator's one thread decides a round of 1,000 clinics, and the transport was 31% of it. [No change within that thread](frame-path.md) could remove much.
All figures are from 8 cores of a shared AMD EPYC machine at a load of 30 to 90, where equal runs differ by up to 20%.

## What a round sends

`control_plane --clinics 1000 --deployed` on 410c701d, with counters and a sampler. The thread used 4.4 s a round, of which 1.35 s were in the transport and the sessions.

| A round | Count | The thread's time |
|---|---|---|
| TLS writes | 10,200 | 324 ms, and 22 for BBR's restarts |
| TLS reads | 12,900 | 227 ms, and 67 in `epoll` |
| `TCP_INFO`: the meter; probes | 6,500; 3,100 | 29 ms |
| Probes and their answers, among the writes and reads | 2,500 each | About 100 ms in the detector |

We expected frames that need not exist, and found few. Any byte already renews a lease, a clinic's messages of one flush share a write, and a notification has no acknowledgement, task or timer.

## Options

| Option | Finding |
|---|---|
| **Child processes that own the TLS sessions** (chosen) | They reuse `TlsStream`, need no compiler, and take the handshakes too. The coordinator keeps a descriptor of each socket, so the meter and the detector read the same kernel counters, and need not move as we had assumed. |
| Python threads | Each write needs the GIL back, which takes up to 0.5 ms beside a busy core (calculated). |
| A C module on Python's `SSL *` | It depends on a private structure, and on an OpenSSL that is linked dynamically. With its own OpenSSL, every coordinator would need its headers. Python is a third of a front end's time, which bounds the gain. Not built. |
| Memory BIOs, with the system calls in a native thread | Encryption and handshakes would stay. Not built. |
| Heartbeats from the clinics instead of probes | At most 4% of the thread (calculated). Only the coordinator knows who is urgent, and telling them costs the frames that it saves. |

Only a ClientHello with the ALPN name `peermoe` is passed on, so witnesses, standbys and HTTP stay in the main process. The threshold of 128 clinics is an estimate, and was not measured.

## Result

d396ea26 with and without front ends, `--clinics 1000 --deployed --rounds 2`, three alternating runs each.

| A round | Without | With |
|---|---|---|
| The main thread until the last heads, s | 2.05, 2.11, 2.22 | **1.61, 1.75, 1.85** |
| Served p99, s | 3.14, 3.21, 3.53 | 2.82, 3.02, 3.36 |
| CPU time of all processes, s | 3.28, 3.38, 3.30 | 3.40, 3.66, 3.76 |
| Peak memory, MB | 274 | 420 to 436 |

The whole coordinator thus uses 9% **more** CPU time. In `benchmarks.frames`, a frame and its answer take 9.5 µs of the main thread instead of 39, and 32 µs in four front ends.

| Further change | Its own effect |
|---|---|
| A list of heads that over eight clinics receive is compressed once | 1,200 clinics, three simultaneous pairs: 2.86 to 3.04 CPU-s instead of 3.23 to 3.37, and 39 to 58 MB instead of 69 to 71. Where cohorts have split, few lists repeat, so it gains nearly nothing. |
| An urgent flow's first MiB is polled more often than every 20 ms | With 4 ms (5 were chosen), `benchmarks.links`: eight uploads of 56 kB end after 0.42 to 0.43 s instead of 0.44, and urgent downloads after 0.16 s instead of 0.18. Those bytes cost twice the CPU time. |
| A broadcast is written after every 32 connections | Within the noise |
| A dial decodes the environment only if it has a proxy | A connection takes 3.7 CPU-ms for both ends instead of 4.3 to 4.7, in separate runs |

## What failed

| Attempt | Result |
|---|---|
| Batching reads by removing the poller from the loop for 4 ms | Adding an `epoll` to another scans all its sockets: 19% of a front end's time. It now waits in `select`. |
| Passing only connections that arrive once a front end has started | About a quarter of the TLS time stayed in the main process. |
| Four processes that read every 4 ms, for 1,000 clinics | 1.1 to 1.3 CPU-s instead of 0.85. With both runs of a pair on the same busy cores, the round was **no faster** than without front ends: a p99 of 2.71 to 2.86 s against 2.60 to 2.73. They need idle cores. |

## What stands in the way

- **The core.** At 1,200 clinics the main thread is 82% interpreter and 5% kernel, and the transport and the sessions are about a quarter of it, with no function above 3%. The front ends alone use 0.65 of the target's 0.8 CPU-s, for 21 frames a clinic.
- **12,000 clinics.** One round took 59 s, with 41 CPU-s in the main thread and 12 in the front ends. After a restart, all were live in 79 s, and the interrupted round merged only 86%. In a second run, the front ends and the simulated clinics waited for a core
  over twice as long as they ran, so these times say little; we have no run without front ends beside them. Reconnection is bound by the main thread, at 3.5 ms a clinic against 2.4 ms in the front ends. Earlier, 7,200 clinics took 11.6 s a round, and 6,000 reconnected in 10.3 s.
- **Tokens.** With a small allowance and fast rounds, a coordinator asks every clinic for a refill whenever one is low. That was a sixth of the frames with 1,000 simulated clinics and 64 kB experts. Asking few clinics for more would remove most.
- **A clinic's handshakes.** Splits at 1,000 simulated clinics named 49,500 new pairs in one round, and later rounds 750 to 1,450. OpenSSL 3.0 takes 3 ms for both ends, and Python cannot stop it from sending the authority's certificate.
  Otherwise the transport is about 16% of a built-in clinic's time (60 clinics), with 75 writes a round, of which 14 are probes or their answers.
