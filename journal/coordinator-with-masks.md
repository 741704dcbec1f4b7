# The coordinator's core with masks, domains and pauses

**Problem.** With 1,000 real clinics, 636bb2a0 had a round time p99 of 10.4 s, and its coordinator took 13 CPU-seconds a round on one saturated core.
`control_plane` showed 3.2 to 3.8 at 1,200 clinics, against a target of 0.8. A frozen coordinator of 5,000 clinics cost 32 s, against 8.

## The benchmark hid the largest cost

It had masks and a hot expert, but no domains, pauses or cohorts, and its Hello had no versions. Only those three together expose placement: each returning peer made
every group choose its candidates again, and each choice popped all peers of the avoided domains from one heap. That was about a third of the real profile, and 6% of
the benchmark's with domains alone. `--deployed` now has all three.

`py-spy --nonblocking` put a quarter of its samples under the wrong frames. The shares below are from a `SIGPROF` handler inside the process, weighted by the thread's CPU time.

## Roofline

Calculated for 1,200 clinics, from 15 µs to send and 9 µs to receive a bare Python TLS frame.

| Least work | CPU-seconds |
|---|---|
| 6,000 frames sent and 7,000 received | 0.15 |
| 24 MB of heads, and 38,400 reports and declarations to decode | 0.07 |
| 9,600 contributions, each assigned, saved, sealed, merged and released, at 4 µs a step | 0.19 |
| The ledger | 0.08 |
| Sum | 0.5 |

## Changes

Unless a row says otherwise, it is one run on a shared 32-core AMD EPYC machine with a load of 25 to 45, where a CPU time varies by a third.

| Change | Its own gain |
|---|---|
| One heap of peers for each domain, and no new choice for a group that is spread | The core alone at 1,200: the first round's intents 0.7 to 0.17 s, a close 0.3 to 0.07 s. Placement in a real profile: from about a third to under 2%. |
| Reports keep only seeds; keepers are evaluated once a group; the norm check has no NumPy call; availability is recorded only when it matters | Together, the core's saves: 0.73 to 0.48 s. Its flushes, mostly seals: 0.49 to 0.40 s. |
| A pause rescans only the contributions of that clinic | None that we could measure: 2.4% to 2.5% of the profile. |
| Three commits in flight, and a witness gets the next batch before its reply | With real clinics, a commit of 60 to 70 ms now starts about every 25 ms. A seal and a version each wait about 20 ms less (calculated). |
| Up to 64 trainers' saves wait 0.25 s for a commit | 100 clinics: 65 commits a round, and no gain in CPU time. |
| A holder's report after a pause leaves at once; a large fleet's later ones wait 70 ms instead of 30 | Not measured by itself. |
| Seals in slices of 1,500 contributions, largest lineage first | With real clinics, one flush of 1.1 s became steps of 40 to 60 ms, together with the first two rows. |
| Frames reach the core in slices of 25 ms | With real clinics, no flush had run for up to a second of the saves. No gain in CPU time. |
| Garbage is collected between rounds | Removes three stalls of 20 ms a round at 1,200, and of up to 0.6 s at 5,000. |
| Heartbeats to the witnesses during a backlog, so that the lease's grace need not cover it | The grace is 1 s at 1,200, and 2.5 to 4.5 s at 5,000. |
| Three threads compute the TLS handshakes | 3,000 clinics join in 7.7 and 8.0 s instead of 11.6 and 11.7. The main thread takes 5.2 s instead of 9.1, and the process 11.4. |

## Results

From a dedicated machine (AMD EPYC), with three benchmarks at once on separate cores: bb86ae19, and 76f77301 for 100 clinics. A range covers three runs; another figure is one run.
The frozen coordinator's costs are from a shared machine. On the dedicated one, the takeovers took 2.1 and 6.0 s, and those rounds 6.8 and 16.9 s.

| Measurement | Before | After | Target |
|---|---|---|---|
| CPU-seconds a round, 1,200 clinics | About 3.8 (shared machine) | 2.8 to 3.8 | 0.8: missed |
| The same, 1,000 clinics with `--deployed` | 7.6 | 3.7 to 4.6 | 0.8: missed |
| The same, 100 clinics | 0.85 to 0.88 | 0.77 to 0.92 | |
| A frozen coordinator's cost, 1,200 clinics | | 2.4 s | 4 s: met |
| The same, 5,000 clinics | 32 s | 7.4 s | 8 s: met |
| A round, 12,000 clinics | | 30 s | 6 s: missed |
| Reconnection, 12,000 clinics | | 35 s, of which 16 until the ledger is recovered | 20 s: missed |

## The fixed cost at 100 clinics

There is no single one. The 64 lineages have their seals, plans and commits at any size, and each clinic gets nine frames of heads and sends ten of reports, because the delays that
batch them grow with the fleet. Each frame also wakes an idle process with cold caches: a save took 70 µs, against 45 in a tight loop. The core is a third busy, so no round waits for it.

## What stands in the way

The profile between a round's opening and its closing, with `--deployed` at 1,000 clinics:

| Work | Share |
|---|---|
| Frames: TLS, system calls, the limiter and the meter. A third of them are probes and their answers. | 32% |
| Saves | 17% |
| Seals, plans and versions | 14% |
| Intents | 7% |
| Shared updates, and readers of the status and the ledger | 13% |

No function has 3% by itself. A contribution is about 150 Python calls on objects that have left the cache, and removing calls gained less than their number suggested.

| Not built | Finding |
|---|---|
| One ledger record for a group | Encoding, applying and indexing the saves is 6% of the profile. The state needs an entry for each contribution anyway, for repair, retries and rollbacks, so the format change would gain half of that. |
| One columnar frame for a holder's reports | They already share frames, and decoding all messages is under 2%. |
| Saving a group at once | A flush has fewer saves than there are groups, and waiting for a whole group puts its saves after the last upload. |
| The author or the first holder gathers the reports | It removes about 10%, adds a round trip to every save, and lets an author forge the norm check. |
| Heads through relays | They are encoded once already. With cohorts nearly every clinic has its own list, so no compressed frame can be shared. |
| Debian's optimised build of Python | 5% less in the core, within the noise. |
| TLS and probes in front-end processes | At most 1.5 times (calculated). The limiter, the meter and the shared parts use the connections directly. |

The target needs both front ends and a core in native code or in arrays. At 5,000 clinics the close was the longest stall, 1.1 to 1.7 s, and set the lease's grace.
Half of it compared each large group with every faster peer. It now compares a sample, and the stall has not been measured again.
