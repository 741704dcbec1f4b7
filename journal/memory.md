# Memory per clinic

**Targets.** 20 MB PSS per clinic with the default model at 1,000 clinics, and 1 GB with 20 MB experts.

## Default model

| Change | Measured |
|---|---|
| Baseline | 43 MB PSS at 1,000 clinics; holders up to 460 MB RSS |
| Drive TLS sockets directly (see transport.md) | the busiest holder of 200: 68.5 to 39.3 MB |
| That, stable groups, and one malloc arena | 27 MB at 1,000 clinics |
| Fill the parent's partly used object pools before forking | 24.9 to 24.6 MB private, at 60 clinics: no gain, dropped |
| Initialise OpenSSL in the parent | 24.9 to 24.4 MB: dropped |

One clinic's private pages: 1.6 MB after the fork, 7.1 MB once assembled, 14.1 MB before its first round, 21 MB in round
5. Traced allocations are 7 MB, of which 6 MB are weights and cached blobs. The rest is mostly the interpreter's own
pages, copied because reference counts and the specialising bytecode write to them. The 20 MB target is missed. Python
3.12's immortal objects are the next thing to try.

## 20 MB experts

| Change | Ordinary clinics, peak RSS | Hospitals |
|---|---|---|
| First run at 1,000 clinics | 0.99 GB median | 1.59 GB median, 2.03 at most |
| One arena and a fixed mmap threshold (60 clinics) | 0.71 GB | 1.42 GB, where 6 hospitals do the work of 100 |
| Reductions read at most 12 MB ahead; refresh by steps, so no 20 MB relays | at most 0.87 GB | 0.87 GB median, 1.23 at most |

glibc raises its mmap threshold to 32 MB after the first large free, and then keeps freed experts in one heap per thread.
Fixing the threshold returns them at once, at the cost of page faults: the fast tiers finished saving at 6 to 7 s instead
of 4 to 5 s, off the critical path. multi-machine.md has the later runs.

## Later attempts

| Attempt | Measured, one run each | Outcome |
|---|---|---|
| Python 3.13, for its immortal objects | 24.6 against 24.5 MB PSS, at 200 clinics | The guess above was wrong. |
| `malloc_trim` after a round | 24.9 to 23.3 MB private | Dropped: it does not reach the target, and the pages return in the next round. |
| Break the cycle between a submission and its cancelled task | With the collector off, two rounds left all 16 contributions in memory: 21 MB a round at full size (calculated) | Kept |
| At most 48 MB of sums of contributions at once, and free each partial sum once added | No change at 30 clinics with 4 MB experts, where three hospitals are the roots of everything | Kept for the full size, where a hospital has more groups than merges; see multi-machine.md |

Of a clinic's 25 MB of private pages, 13.7 MB are written before its first round, although it has allocated under 2 MB by then.

## The soak of release 0.1.0

On 4 vCPUs, the checker then read the whole ledger: 49,608 contributions merged, no violation. The table has medians by rounds.

| | 1-100 | 101-200 | 201-300 | 301-400 | 401-500 |
|---|---|---|---|---|---|
| Coordinator RSS, MB | 87.3 | 88.7 | 89.1 | 90.0 | 90.5 |
| Largest clinic RSS, MB | 118.5 | 122.4 | 167.5 | 175.8 | 177.0 |
| Descriptors: coordinator / busiest clinic | 39 / 44 | 39 / 45 | 39 / 45 | 39 / 46 | 39 / 46 |
| Blob stores of all clinics, with their SQLite files, MB | 173.8 | 176.0 | 180.1 | 178.0 | 180.2 |
| Ledger on the coordinator, MB | 3.8 | 8.2 | 11.6 | 14.6 | 17.6 |

**The soak fails on the clinics' memory**, which rose by 5.7% from the middle window to the last, against a limit of 3%. It rose in two
steps, near rounds 165 and 295, and was level after each; the cause is not known. The ledger grows by 31 kB a round on the
coordinator, and is never trimmed.

With 0.2.0 the steps came near rounds 155, 285 and 435. At the first two, the witness's database had just reached one segment's 8 MB, and then
jumped to 12 MB. That points to compaction, but no allocation was traced.

## The steps are bounded

| Measurement, one run each | Result |
|---|---|
| The soak, stopped after 1,200 rounds and so without its checker | Largest clinic, by 100 rounds: 131, 156, 177, 192, 198, 198, 201, 203, 203, 203, 203, 203 MB. Clinics without a witness: 105 to 107 MB. |
| A witness's mappings in that run, from round 85 on | Anonymous mappings, which hold Python's arenas, grew from 53 to 118 MB; the C heap from 44 to 48 MB. |
| `encode_segment` 29 times on one of its segments | RSS 47 MB before, then 71, 76, 81, 84, 86, and 92 at the end; the peak was 100 MB. Allocated blocks rose by under 800. |
| A full collection after each of three calls | 2 to 4 MB less; dropped. |
| Allocated blocks of each node, over the first 8 minutes of another soak | No trend in clinics. The coordinator's rose until its bounded queues and caches were full. |
| Blob stores | Single samples vary from 184 to 229 MB, and medians of 240 rounds from 209 to 211 MB. The earlier 4.5% did not recur. |

A compaction decodes 8 MB of records into about 50 MB of small objects. They are freed, but the process keeps most of the memory, probably
because a few surviving objects hold each arena. So RSS approaches a compaction's peak and stays there. Nothing was changed: a smaller segment
makes the ledger larger, and a child process would save 70 MB on only five machines.
