# The coordinator's work between a round's opening and its last heads

**Problem.** With 1,000 real clinics, 0.5.0's coordinator was busy for 87% of a `neural` round, and the unrelated experts were listed 1.5 s after the round time p99. With 12,000 simulated clinics,
a round took 33 s on a dedicated machine. Saves and sockets have their own entries; this one covers the rest.

## Method

A `SIGPROF` handler in `control_plane`'s coordinator, on 8 shared cores of an AMD EPYC machine, where a CPU time varies by a fifth. For single functions, we recorded the core's events in five rounds of
`--clinics 1000 --deployed`, and replayed them three times. The least time of each call varies by about 10%, and the hash of the records shows whether a change has altered a result.

## A collapse at 12,000 clinics

The first round took 35 s, and the next two 72 and 85 s. A contribution is saved with two holders, and the third holder's report was still in the inbox. Repair saw a missing key share, appended a record and sent a request, which
lengthened the inbox. Each pass also listed all deficits three times. That was 31 of the third round's 85 CPU-s, and 4% at 1,000 clinics.

Such a contribution survives the loss of any clinic, and its blob carries the third share for the other domain. Its repair now waits for the round's end, for at most 10 ms a clinic. Every other deficit is repaired as before.
Under a retention limit nothing is deferred, because merges may wait for the space of surplus copies.

## Changes

| Change | Its own gain at 1,000 clinics, in CPU-ms a round |
|---|---|
| A flush chooses the holders of all its intents, and checks each group once. A peer's return leaves the groups that have every domain unchanged. | Placement for intents: 74 to 33. For the advance assignments: 69 to 39. |
| Repair as above, with one list of deficits for a pass | 99 to 32 |
| Unconfirmed status polls share one count of the deficits at the peak, and a long ledger page waits for the merges | Before the last heads: 108 to 29. The page costs as much later. |
| The merge rule measures a merge's scale once, and early seals share it until the saves have grown by a quarter | 2.1 to 1.0 µs a term, with the same bits on 20,000 random merges |
| Followers are kept by lineage | 15 to 0 |
| An index of each expert's lineages | The scans took 10% of the core under `cProfile`, and about 30 ms without it. |
| Fewer passes in a seal | 204 to 180 |

These shorten the path instead. None could be measured with 1,000 real clinics on this machine.

| Change | Calculated gain |
|---|---|
| A rural downlink needs 1.15 s for 64 steps of `neural`, and 0.5.0 started 57 of them after the last merge. A clinic that has saved now gets all heads once their steps would take it 0.2 s. | The spread of the commits, about 0.3 to 0.6 s of all current. Holders and relays get no early heads, so the gain of 51806e11 stays. |
| One missing intent held back every undivided lineage. It now holds back only those of its clinic's forecast. | Up to all seals, about 0.2 s of CPU time, leave the moment of the last one. |
| The slowest authors get the opening first. | Up to 50 ms |
| The shared updates, 60 to 75 MB, start after the last heads have left, not with the last merge's commit. | They took the event loop during that commit. |
| Records of repair no longer make the next commit wait for the previous one. | One commit, 65 ms, whenever repair precedes a seal |
| The omitted authors' grace period is shorter by the time that the remaining seals take. | 40 ms |
| A town clinic is no passive holder of a group that the median peer can forward. | The slowest holder's link time, for 90 and 99% of the contributions: 0.37 and 0.58 s to 0.28 and 0.42 s, from the placements of 18 rounds |

## Result

One run of each on the shared machine, with the profiler. The second commit also has the changes to saves and sockets.

| The third round of 12,000 clinics | 10f7b1c8 | bf15d479 |
|---|---|---|
| Served p99 | 84.7 s | 23.5 s |
| Main thread | 85 CPU-s | 25 CPU-s |
| Repair | 31 CPU-s | 0.6 CPU-s |
| Early seals | 4.9 CPU-s | 1.6 CPU-s |

## From the last commit to the last clinic

With 1,000 real clinics (a2c0c54f, rounds 3 to 9), the last commit came at 1.7 to 2.05 s, and the p99 at 2.4 to 2.8 s. Most clinics reported 0.17 to 0.2 s after their last commit, but the slowest took 0.55 to 0.9 s, in every tier.
They were whole lineages, most often after a split or a late merge. Their own step was listed only together with 50 others. We infer that no root had pushed it, because subscriptions go to the previous head's holders, and that its
download then met the broadcast's. In one round, a fifth of the rural clinics got the hot expert only after their early heads' steps, so the early heads above had harmed the p99.

| Change | Expected effect; none is measured yet |
|---|---|
| The broadcast and the shared updates wait for the last followers, for at most 0.18 s. | An unpushed step takes about 0.2 s more than a pushed one, instead of 0.4. The other experts are listed 0.2 s later. |
| From 200 clinics on, followers and gateways get no other head during the merges. | Gateways had installed up to 50 experts while they were roots and relays. |
| A clinic that awaits a merge keeps 0.15 s of background steps in flight, not 1 s. | That bounds the delay of its own step on a rural link. |

One round of that run included only 99.11% of the rural tier. A clinic had woken just before the opening and was noticed just after it, so its nine contributions were omitted in addition to the budget's seven.
A clinic that returns in the first 0.25 s now counts against the budgets with half of its contributions, which bounds that case at about 0.75% (calculated).

[step-routes.md](step-routes.md) removes the cause of most unpushed steps, and tests these changes in the simulation.

## What stands in the way

The core alone takes 1.0 CPU-s for a replayed round of 1,000 clinics, which is more than the target for the whole process. A quarter is saves, a sixth seals and plans, and a fifth follows the last heads. A seal is about 25 passes over
its contributions, at 1 µs each, and tuning five of them gained a tenth. At 12,000 clinics a contribution costs 260 µs in all, against 62 µs for a round of 6 s. That needs the pending contributions in arrays, in the ledger's state too.

The final plan of a divided lineage still rebuilds its early batches, because their holders may have changed. That is about 20 ms for the hot expert at 1,000 clinics, and 1 s in all at 12,000.

## What failed

| Attempt | Result |
|---|---|
| No grace period at all for omitted authors | Every round of 150 clinics or more then omits its last author, even one that is a millisecond late. |
| Groups of 64 or 48 instead of 128 | The same link times as the last row above, for 10 to 20% more groups, and a further hop for cohorts of 65 to 128 |
| Deferring all repair of contributions for 3 ms a clinic | An overloaded round outlasts that, exactly when it matters. A lost copy should not wait either. |
| Not built: sending the opening before its commit | 65 ms. A clinic would report an uncommitted round as evidence of lost records. |
| Not built: heads through the relays | They would need signatures, and add a hop. |
