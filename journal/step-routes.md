# Subscriptions at the current roots

**Problem.** With 1,000 `neural` clinics (a2c0c54f), the slowest served a merge 0.55 to 0.9 s after its commit, and most after 0.2 s. Relays subscribed to a step at the previous head's holders or
gateways. Nothing was pushed if those had paused or been replaced, or if a split had given the lineage other roots.

The run's records do not show pushes, and support this only in part. In the round after 101 splits, the seven slowest lineages were all new. But the slowest lineage of round 4 had kept both holders,
and in rounds 6 and 9 most of the 40 slowest clinics were rural ones that waited for a hot expert. Those need the other changes of [round-peak.md](round-peak.md).

**Choice.** The coordinator sends the top relays each lineage's live roots and gateways, and later only the changed ones, at most every 0.1 s. A relay then moves its subscription, which also opens the connection.
Roots in the assignments would reach eight times as many clinics, and a relay would have to choose among its subscribers' versions of them. A fleet of under 64 clinics gets no routes, to save server bytes.

## Results

The network of `benchmarks.round_tail pauses`, with a count of the pushes: two seeds, on a virtual clock.

| 100 clinics, 12 experts, 12 rounds | Unpushed steps of 9,072 | Mean p99 | Worst p99 |
|---|---|---|---|
| Before | 300 | 1.16 s | 1.47 s |
| With routes | 16 | 1.12 s | 1.29 s |

The next runs have random splits and moves too, and the head publisher's periods and rules for 1,000 clinics.

| 64 clinics, 16 experts, 16 rounds | Unpushed steps of about 7,660 | Mean p99 | Worst p99 | All listed, mean of the medians |
|---|---|---|---|---|
| Before | 209 | 1.08 s | 1.17 s | 1.28 s |
| With routes | 5 | 1.04 s | 1.10 s | 1.28 s |
| And no extra frame for a step with other holders | 6 | 1.04 s | 1.10 s | 1.29 s |
| And no wait of the broadcast for the last followers | 6 | 1.05 s | 1.10 s | 1.28 s |

The extra frame is deleted. It gained nothing, and its condition could hold whenever another two of the same three roots reported first: over half of the real run's merges had one other holder.

The simulation has unlimited bandwidth and CPU, so it cannot judge the broadcast's wait, the early heads for slow links, or the smaller download window. They stay, unmeasured. Routes have not run on real links either.

**Open.** A root or relay that pauses just before a merge is replaced only once the coordinator notices. Its subscribers download the step after the head, as before.
