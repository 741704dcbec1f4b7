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
