# The hot expert is summed before its last author

**Problem.** With `transformer` at 1,000 clinics (8b51e38a), the general expert was sealed at 4.3 s, committed at 5.4 s and served at 6.3 s, although 90% of the
clinics had saved at 2.3 s. See [round-at-scale.md](round-at-scale.md). A masked update has 985 kB, an opened sum 1.3 MB and the step 667 kB.

## Where the time went

From that run's byte and CPU samples of the roots, rounds 19, 25 and 26.

| Interval | Cause | Limit (calculated) |
|---|---|---|
| 99% saved to the seal, 0.5 to 1 s | A seal could omit one in 125 clinics of *each* link class, so never one of the 100 hospitals, which train longest. Some 100 Mbps clinics held a group, whose forwarding takes them 2.4 s (calculated). | 0 |
| Seal to commit, 1.2 to 1.6 s | All 38 groups opened at once. They exceeded the fan-in of 32, so two reducers received 25 MB each and sent 2.6 MB of float64 on. Each of the three transfers needed a round trip more, because it did not fit a reply. | 0.3 s |
| Commit to service, 0.3 to 0.9 s | Two roots sent 125 copies of the step, 83 MB. The choice of a gateway used the mean expert's step, a tenth of this one. Installing and fitting took 0.14 s. | 0.25 s on a rural link, and the fit |

## Decisions

**A complete group is sealed at once.** Its openers send the sum to the three roots, which add it to an early sum. The plan lists those batches first, so a root that lacks the early sum gets the same bits.
After the last save, only the groups of the omitted and the last authors remain.

We had believed that a coefficient depends on all terms. It does not: a merge already scales by the saved share of the expected examples, so with four or more effective authors a coefficient is twice the clinic's count
over the *announced* total. The early seal weighs the unsaved authors with their announced counts. Only the clipping limit differs, because it uses the median norm so far. The ledger's records and rules are unchanged.

| Option | Why not |
|---|---|
| Relative multipliers, scaled at the root | The ledger could check only proportions, and nothing needs the scale. |
| Seal every group's saved part at 90% | The last authors would need a second batch in each group, and many would have fewer than three clinics. Five saved clinics stay unsealed for the same reason. |
| Openers keep the early sums until the plan | A root would download 50 MB after the seal, or keep as much in memory. |
| The plan repeats the early nodes exactly | One of 114 holders pauses in about a quarter of the rounds (calculated), and would discard the early sum. It is keyed by terms, not by holders. |

**The seals omit contributions, not clinics:** one in 150 of all, one in 200 of the slowest uplinks, and one in 100 of each other class of 50 clinics or more. One in 125 was built first, but one rural clinic that is
wrongly taken for absent is 0.4% of its tier. Without the last budget, the hospitals, which train longest, were included at only 97.8%. It probably costs the seal about 0.3 s.

**A large step has several gateways,** about the root of the number of relays: nine at 1,000 clinics. No node then sends more than about 25 copies.

**Each group is placed by its own bytes.** The old model ranked all groups by the mean contribution, 240 kB, so routed experts of 60 kB seemed too heavy for 100 Mbps, and went to the hospitals too. The general
expert needs 114 holders, and there are 90 usable hospitals. A holder that would forward for over 0.5 s is now *passive*: it receives, and two faster ones forward and open. The placement alone, for 1,000 clinics with 3% absent, in round 12 (calculated):

| | Before | After |
|---|---|---|
| A hospital holds: median; 90%; most | 31; 56; 75 MB | 23; 25; 42 MB |
| The busiest holder's CPU time | 1.05 s | 0.40 s |
| The longest forwarding | 2.36 s | 0.52 s |
| The same with `neural`: CPU in round 3; in round 12 | 0.93; 0.68 s | 0.41; 0.61 s |

Wrong guesses: counting a large clinic as "faster" made 20 Mbps clinics passive holders of 24 MB, and treating the disk as a parallel resource left a tenth of the hospitals with two groups.

## Measured

`python -m benchmarks.speed run full-size --clinics 250 --rounds 3 --gap 2 --hospital-notes 0 --model synthetic --expert-size 1312KB --model-option hot_clinic_fraction=1 --model-option expert_count=2
--model-option shared_sample_size=8`, alternately on 32 dedicated cores. Ten groups need no second level and no gateway, so this shows only a part of the gain. f7a6b89c also has other changes.

| | 49f2097e, 3 rounds of one run | f7a6b89c, 9 rounds of three runs |
|---|---|---|
| Seal to commit | 0.42 to 0.43 s | 0.26 to 0.38 s, and once 0.61 s |
| Round time p99 | 2.56 s | 2.48 to 2.88 s |
| The median hospital writes | 52 MB | 25 to 27 MB |

The other two runs of 49f2097e reached our limit of 90 s before their third round. The round was no shorter, because the seals came at 1.53 to 2.10 s, against 1.53 to 1.74 s.
We suspected the passive holder, but with 50 clinics it had the last update 0.04 s after the first holder. Three rounds with random pauses are too few to tell.

At 1,000 clinics (ac99c84d, rounds 3 to 9, on slower machines than before), the seal came at 3.0 to 3.5 s, and the busiest hospital wrote 49 MB instead of 71. But seal to commit still took 0.6 to 1.6 s. The roots were
idle for the last half second, until one or two sums arrived at the pace of TCP's slow start. We found two causes in the code, and could not confirm either from the samples:

- A paused author's contribution from the previous round belonged to no group, so it joined a last batch with other holders. Its opener then fetched it and two mask sums over new connections. It is now sealed with
  its own group, and a few latecomers wait for their group's next seal.
- No group was sealed until every intent had arrived, which in one round took until 2.75 s. Now only the missing clinics' groups wait.

## Faults

| Observation | Change | Effect |
|---|---|---|
| Two holders paused. An author's share was sent to the second before its failure was known, and nothing repeated the request. | It is repeated when a further peer fails. | One simulated round added 1.1 s instead of 2.3 s, and included 100% instead of 88%. |
| At 1,000 clinics, the grace period ended 40 ms before 15 authors saved on a paused holder's substitute, and that round included 98.3%. | A replaced holder extends it to at least 1.1 s from then. | Not measured at that size |
| A holder 20 times slower trains slowly too, and the round waited its whole grace period. | The omission above, from about 200 clinics on | Not measured |
| Overloaded storage peers were suspected again in each hourly round, because a late answer was remembered for 30 s. | An idle period counts as 10 s. | In a simulation of 24 clinics, a round with those failovers took 15.4 s, and one without 12.0 s. After a late answer, a paused holder costs the next round about 0.17 s more. |

## What stands in the way

- **The last authors.** A rural clinic uploads 1.25 MB for 1.05 s after its training, and the 99% allow the omission of one such clinic.
- **Cold connections.** A sum of 1.3 MB takes about seven round trips on a connection that has carried nothing. A group whose hospital has paused is both late and cold: its passive holder or the substitute answers for the
  first time. About two such groups are expected in each round (calculated). Sending padding between rounds would open those windows.
- **The rural download.** The pushed step took 0.23 to 0.37 s, against 0.225 s, because BBR overshot and retransmitted up to 26% (40 clinics on emulated links). A burst now starts at the declared downlink.
- **30 MB of writes.** One group of the general expert is 24 MB, and a clinic writes 6 MB of its own. A hospital gets a second group when another is paused or trains long.
- **Six storage peers are bound by their cores.** A contribution of 54 kB costs each of its three holders about 3 ms with a flat profile: 0.8 ms for the check, 0.7 ms for the file, and the rest in the event loop.
  200 clinics give each peer 800 of them. A blocked projection made the check no faster. Only a third holder that keeps just the seeds would cut that, and an opener would then lack a third of its terms.
