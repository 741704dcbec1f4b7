# Late clinics after splits, and the CPU time of `tiny`

## 1,000 clinics, `full-size`, one run of bee7b82

Round 7 followed 100 splits and 22,098 moves. The guess was that their downloads delayed it. The hosts' records show other causes.

| Observation | Cause | Change |
|---|---|---|
| Three clinics reported the round within 5 s, but were timed at 21 s. | The harness. Each had resumed during round 6, and a split then took it from the lineage that merged its late contribution. It never serves that merge, so the harness matched the next round's version. | An author counts for a merge only if the ledger assigns it to that lineage. A clinic's own listing could hide a missed move, so it is not used. |
| Some clinics listed one or two versions at 6.4 to 7.0 s, and all others by 4.5 s. | Each of those four versions had the same holder, which was paused at 3.3 s. The delay matches the failure detector's sixfold timeout under suspected overload; no log confirms that. | A download of a small blob asks the next holder after about 1 s without a byte, and returns to the first if no other delivers. |
| Round 10 closed after 9.3 s. | The same stall, at a holder paused at 2.8 s, coincides with the start of the close at 6.3 s. A close with signatures takes 2.6 to 3.0 s, and others 1.2 to 2.0 s. | The same |
| All current is 0.2 to 1.2 s later than all listed. | Up to 19% of the probes exceed 30 ms and are repeated, at the time when clinics personalise. A clinic's 60 probes run in sequence, and a repeated one counts with its wait. | None: it errs on the strict side. |

The next run (b05baed) had both changes. Its round 7 timed no clinic later than 4.8 s, but all current took 8.7 s. A relay was paused at 4.0 s, and four other relays
waited about 4 s. One of them got a version that the paused relay held at 5.2 s, and another version, for which it was presumably the gateway, at 8.1 s. So the rule was too narrow. It now also
covers a transfer that stops halfway, and a relay's silent gateway; that is not measured on a cluster. Why the detector lengthens its timeout is open. One guess: a paused
process's kernel delays its acknowledgements by 40 ms, and three such samples raise the smoothed round trip by the 12.5 ms that count as a growing queue.

Nothing dense lies between a commit and `Served`: a neural package is appended and read as factors. One step in eight takes a snapshot, of 27 to 63 ms
([serving-packages.md](serving-packages.md)). The median clinic listed the general expert 0.36 to 0.57 s after its commit. A rural clinic needs 1.5 s for
the 4.8 MB of all steps, so it is current within 5 s only if most merges commit within about 2.5 s. The coordinator used 83 to 100% of a core in each of
a round's first three seconds.

## `tiny`

Mean CPU time of a clinic in ms a round, under instrumentation (150 clinics on 6 cores of a loaded machine, one run):

| | Opening to `Served` | To its report | Between rounds |
|---|---|---|---|
| Event loop | 78 | 62 | 31 |
| Trainer | 19 | 10 | 1 |
| Blob store's writer | 9 | 0 | 3 |
| Other threads | 11 | 6 | 36 |

The event loop's profile is flat. Reading frames, writing them, handshakes, norms and the failure detector each take 2 to 13 ms.

A thread that waits for the GIL wakes once in every switch interval, also while the GIL's owner waits for a core. A small built-in model predicts
in another process, so its clinic now uses 2 ms instead of 0.5, and collects cycles after 10,000 allocations instead of 700. In two pairs of simultaneous
runs (60 clinics each, on the same 6 loaded cores), context switches until `Served` fell from 1,527 to 637 and from 2,028 to 817, and CPU time from
138 to 108 ms and from 175 to 143 ms. A third pair was too overloaded for a figure. A clinic with a core of its own gains less.

Dropped: two copies of a contribution instead of three took 154 ms against 139 (one pair).

`tiny` itself, with 1,000 clinics on an idle machine, was not measured after this change. The CPU time is still well above the 65 ms that its target allows.
