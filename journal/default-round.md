# The default model's round at 1,000 clinics

**Problem.** With 1,000 built-in `skew` clinics on 32 cores and 5% of them paused, release 0.5.0 took over twice as long as 033d81e, which had no masks, and its peers sent 3.5 GB a round instead of 1.0.

**Result.** The bytes are back at 1.1 GB. The time is not: the median p99 is 6.7 to 7.8 s, against 5.5 to 6.4 s for 033d81e beside it. The target, no slower and then half, is **missed**.

## Method

    peermoe data generate --output skew1000 --clinics 1000 --seed 7 --scenario skew
    python -m benchmarks.default_round skew1000 [--peermoe OTHER_RELEASE/bin/peermoe]

The comparisons alternate on 32 dedicated AMD EPYC cores, three runs each, and count rounds 3 to 7. Both candidates include other changes to holders, saves and the coordinator.
Profiles come from a `SIGPROF` handler in C that records the running thread's Python stack, with 100 or 200 clinics on a shared machine.

| Candidate | Median p99 of each run, s | 033d81e beside it | Round 3 | Peer GB | Failed handshakes of uploads in a run |
|---|---|---|---|---|---|
| 2626e091 (0.5.0), one run on another machine | 13.7 | | 20.3 | 3.4 to 3.8 | 29,600 |
| ef73f1ea: smaller experts, batches, later saves | 14.6, 11.2, 14.9 | 8.1, 4.6, 5.7 | 20.1 to 24.4 | 1.1 to 1.3 | 33,000 to 43,000 |
| 6f507af0: all changes, and [the holders'](holder-path.md) | 6.7, 6.9, 7.8 | 6.4, 5.5, 5.5 | 9.3 to 11.0 | 1.1 to 1.3 | 1,700 to 1,900 |

**The wrong guess** was that the bytes caused the time, because both had tripled. The second row has a third of the bytes and no gain. The time went into handshakes, the failovers that they caused, and one timeout.

## Where the time goes

Seconds until 50%, 90% and all of the clinics, or of the lineages, had finished, in round 5 of the run with the middle result. The last clinics include those that woke from a pause.

| Phase | 2626e091 (99% instead of all clinics) | 6f507af0 | 033d81e |
|---|---|---|---|
| trained and declared | 2.0, 5.2, 10.8 | 1.7, 3.4, 7.1 | 2.6, 3.2, 5.8 |
| saved | 5.9, 7.0, 13.6 | 4.8, 5.3, 7.2 | 3.5, 3.7, 5.8 |
| sealed | 5.8, 10.7, 12.6 | 5.0, 5.5, 5.6 | 3.9, 4.1, 4.3 |
| committed | 6.1, 11.5, 13.4 | 5.2, 5.7, 5.7 | 4.1, 4.4, 4.5 |
| served | 13.1, 13.7, 13.8 | 6.3, 6.5, 9.8 | 5.2, 5.5, 5.7 |
| all current | 15.0, 15.4, 15.7 | 9.2, 9.7, 10.0 | 7.6, 8.3, 9.2 |
| The cores: computing, waiting for the disk, idle | 71, 3, 26% (whole round) | 88, 0, 11% (up to the p99) | 83, 17, 0% (up to the p99) |
| CPU-s of the whole round; of the coordinator | 369; 5.5 | 284; 7.1 | 257; 3.2 |

Links are loopback, so sending is CPU time. **The limit** is about 0.9 s (calculated): training, masks, checks, merges and one fit take 27 CPU-ms a clinic in the profile, and 32 cores share 1,000 of those.
In 0.5.0 the last lineages were last because some 30 authors waited for [a receipt that could not come](bugs/two-holders-one-share.md), while cores idled. Now all lineages seal within about a second, when the cores' queue has drained.

## The changes

No change was timed alone at 1,000 clinics. CPU-ms are those of a clinic's round; the profile before has 200 clinics, and that after 100.

| Found | Change | Its own gain |
|---|---|---|
| A routed expert had a coordinate for each label and term, but with ordered labels the solver moves a term in one direction. | `ordinal_routed_experts`: 3,076 coordinates instead of 15,360 | Peer bytes 3.5 to 1.1 GB, of which refreshes 1.7 to 0.36. The holders' checks and writes: 22 to 14 ms. |
| Each of 64 steps had a request, two tasks and a timer. | `DownloadBatch`: one request and one flow, in the order in which the relay gets the steps | The single transfers' tasks: 8.4 to 3.6 ms, and 0.7 for the batch |
| In a long round the bundle stood still, so 64 files were written beside the holders' fsyncs. | It is stored between rounds, or every 30 s. | 13 to 3.6 ms. Waiting for the disk: 7 to 33 core-s a round become 0 to 9. |
| Before the first routed round, root candidates connected to every relay, and authors to two holders for each expert. | `AdvanceDialer` opens eight spare connections at once, and the others between rounds. | Handshakes were 111 of 547 ms in round 3 of 200 overloaded clinics. Not profiled again. |
| A clinic fitted each frame of heads, so a fit was often running when its last head came. With `neural`, bundles followed each other after 0.1 to 0.3 s. | `MergesPending` holds the fit for up to 1 s. A step of up to 32 KiB causes no early frame. A whole refresh skips the 0.1 s wait for further heads. | Not measured |

## Ordinal routed experts

Simulator, 40 rounds, one seed each, against 2626e091. On nine data sets of 200 clinics, from both generators and with conflicts, garbage and reversed labels, accuracy changed by -0.01 to +0.32 points.
With 24 clinics it changed by -0.10 and -0.32, and on eight data sets of six clinics by -0.17 to +0.63. Under-triage changed by -0.5 to +0.3 points with 200 clinics, and by -0.1 to +1.4 with fewer.

Labels 1 to 5 that are no scale were the risk. The first form needed 17 rounds instead of 11 to learn a conflict among such labels, which a test showed. A second coordinate for the curvature did not help.
The cause was the strong proximal term for unordered labels, which keeps five weights from memorising a note. One weight needs only that of ordered labels, and then took 11 or 12 rounds.

| 60 clinics, permuted labels | `skew` | `conflict` |
|---|---|---|
| Five coordinates | 64.6 | 57.2 |
| **The slope, with the weaker proximal term** | 64.4 | 56.7 |
| Slope and curvature, with the weaker term | 63.1 | 56.9 |

Trainers can no longer undo the part of an API contribution to a routed expert that lies off the scale.
A new complaint scored 91.5 instead of 90.1. A changed practice scored 66.9 instead of 68.6, which is two of its 121 notes.

## What stands in the way

The cores are busy for nearly nine tenths of the time to the p99, with 170 to 220 CPU-s against 100 to 160 for 033d81e in rounds 5 to 7. The difference lies between training and the save: 3 s, against 1.
A masked contribution has three stores, each with a request, a key exchange, a sketch and a share of an fsync, and a clinic has up to eight contributions on different holders.
One upload for all of a clinic's contributions would remove most requests and connections, but needs holders by clinic instead of by lineage.

Ideas that were not built:

- OpenSSL sends the CA's certificate in every handshake. `SSL_MODE_NO_AUTO_CHAIN` cut one from 1.7 to 2.0 CPU-ms to 1.2 to 1.3, but Python's `ssl` cannot set it.
- A fit recomputes the logits of unchanged layers, about 4 ms a round. Scoring takes 12 to 17 ms, but follows the p99.
- A clinic still has 23 threads. They cost no measurable time.
