# The coordinator's cost per contribution, and its size

**Problem.** With 1,000 real clinics (8b51e38a), the coordinator's main thread computed for 2.6 of a round's first 3.0 s. The aim was to halve that, and to remove 2,500 of the 17,300 lines of `coordinator` and `ledger`.
Both were missed. `control_plane` now reports `critical_cpu_s`: the main thread's CPU time from a round's opening to its last heads.

## Where the time goes

[The roofline](coordinator-with-masks.md#roofline) is 0.5 CPU-seconds for a whole round. It assumes warm caches, but a check that takes 0.32 µs in a loop took 1.9 µs in the process.
A round has 7,500 contributions, each with about 20 objects, and `perf` gave the interpreter 73%, the kernel 12%, msgspec 4% and OpenSSL 4%.

`control_plane --clinics 1000 --deployed` with a `SIGPROF` handler, one run each on a shared 32-core AMD EPYC machine with a load of 50 to 70. The second column includes the changes to the transport and to [early batches](early-batches.md).

| Milliseconds a round | acdf7343 | 51806e11 |
|---|---|---|
| Sockets, frames and probes | 870 | 600 |
| Declarations, reports and saves | 530 | 420 |
| Seals and plans | 250 | 240 |
| Intents and assignments | 190 | 170 |
| Commits of merges, and heads | 160 | 170 |
| Encoding messages and records | 170 | 140 |
| API pollers | 110 | 100 |
| The rest | 280 | 220 |

No function has more than 8%, and that is `SSLSocket.write`.

## Changes

| Change | Its own gain |
|---|---|
| A flush decides all saves together, instead of one after each report | Declarations, reports and saves: 710 to 500 ms, in a simulation of the core alone |
| A round checks only the lineages that have changed, and merges are polled only after a change of absence | 99 to 11 ms in that simulation |
| While merges run, a follower gets only its own heads, and the broadcast follows the last merge | Heads before the last merge: 20 to 3.6 MB |
| The archive's writes wait for the end of a burst of records, because its thread holds the GIL | Not measured alone |
| A Hello with the last accepted model skips the comparison by field | 17% of a session's opening, in a profile of 3,000 reconnections |
| No garbage collection while the fleet reconnects | 9% in a profile of 6,000 reconnections |
| During a round, status polls read the byte meter a fifth as often | It was 1.9% of a profile with 1,000 real clinics |

## Result

All changes to the coordinator and the transport together, from acdf7343. The first column has medians and ranges of three alternating runs of 46ce1632, on a dedicated virtual machine with 32 AMD EPYC cores.
The second is one run of each commit, side by side on the shared machine at a load of 35, before the last two changes. We did not repeat the run with 12,000 clinics.

| Seconds a round | 1,000 clinics, `--deployed` | 1,200 clinics |
|---|---|---|
| Main thread until the last heads | 3.81 (3.54 to 4.02) to **2.95** (2.89 to 3.07) | 2.65 to 1.94 |
| The whole process | 5.16 to 4.56 | 3.29 to 2.48 |
| Served p99 | 4.40 to 3.64 | 3.91 to 3.30 |

## What failed

| Attempt | Result |
|---|---|
| Huge pages for the heap | 0 to 10%, within the noise |
| Debian's profile-guided build of Python 3.11 | 1.10 to 1.41 s a round against 1.24 to 1.39 s in the simulation, side by side |
| mypyc | Six minutes of analysis, and then a compiler error. Users would also need a compiler, or get code that the tests do not run. |
| Caching the choice of a contribution's holders | Too few hits, because the reports arrive in different orders |
| Sending the Intent with the first declaration | It delays the replacement of absent holders |

## What stands in the way

A save is one record with its own holders, receipt and rule checks, and a holder reports each copy. One record for a group would need a new stored format, and would delay a receipt until the group's last author.
TLS in another process would remove at most 30%, but the byte limiter and the failure detector decide on each frame, and would have to move with it.

The shared updates' downloads start when the last merge is applied, and so compete with its commit and its heads. We did not measure that.

## Size

The core reads the history through an injected, read-only `History`, instead of an effect and an event for each lookup. Each epoch has its own `Committer`. Holder probes, calls to the whole fleet, token checks and the archive's
index migrations each had two implementations, and now have one. That removed about 200 lines, net of the changes above. Every other mechanism that we examined keeps a documented promise, or opens an earlier release's state.
