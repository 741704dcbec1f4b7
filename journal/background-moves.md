# Background moves, the round's close and the trainer's CPU priority

**Problem.** With 100 clinics and conflicting practices, 5fe5481 closed a round after 13.6 s, and after up to 32 s around scoring and moves, which
downloaded whole experts in the foreground. With packages the close took 8.4 s, and in 8 of 10 rounds the critical merge's last author was a holder
that trained for 2.2 to 2.8 s, against a median of 0.6 s.

## Moves of experts without notes pay

Nearly half of all splits and moves concern an expert to which the clinic has routed no note. The guess was that these can be dropped. It was wrong:
the clinic's next patients reach those experts. Accuracy in the learning simulator (`conflict`, built-in model, 100 clinics, 24 rounds):

| Generator, seed | Changes (without notes) | All changes | Only experts with notes | Every move one round late |
|---|---|---|---|---|
| first, 103 | 798 (400) | 75.5 | 75.1 | 75.4 |
| first, 104 | 1,066 (604) | 79.9 | 79.3 | 79.9 |
| second, 103 | 951 (401) | 87.3 | 86.7 | 87.3 |
| second, 104 | 899 (354) | 86.6 | 85.7 | 86.7 |

Dropping them costs 0.4 to 0.9 points, and a delay of one round costs nothing. 77 to 92% of the changes are splits, which download nothing. So all
changes stay, splits commit at once, and a move waits until its clinic has prefetched the destination.

A clinic counts as ready one merge behind the head. With the exact head required, rounds without a gap would outdate every prefetch.

In a forced move of 4 clinics on 20 experts each (8 clinics, 20 MB neural experts, emulated links), the prefetches took 8.8 MB in all, and no download
for serving those lineages was a whole package. That is 2.2 MB a clinic, or 0.7 s of a 25 Mbps link. The machine was too loaded for times.

Scores now arrive one round later, together with the signatures, so the matcher rejoins and refits in one decision. The four runs above were unchanged.

## CPU priority

A thread cannot lower its niceness, so the trainer has two threads and a lock. Merges and deferred remainders moved off the threads that check uploads,
because other clinics' saves wait for those checks. The next cluster run (200 clinics) trained in 0.3 s in the median and 0.8 s at p99, against 0.6 and
2.3 s. That run also had a cheaper trainer and longer gaps, so the change's own gain is unknown; the ratio of p99 to the median fell from 3.8 to 2.6.

## The close

It waits for the refresh of all experts, and then for these, in CPU seconds of a neural clinic:

| Work | CPU | On the path |
|---|---|---|
| Personalisation | 0.07 to 0.85 | Yes: the reported accuracy is that of the model in service. |
| Evaluation of 50 notes | 0.07 to 0.28 | Yes |
| Signatures, in one round of four | up to 0.13 | Yes |
| The matcher's fit, in the same round | 0.3 for 1,200 clinics ([matching.md](matching.md)) | Yes |
| Scoring candidates | up to 3 downloads | No longer |
| Deferred remainders, on the same core | 0.35 each | No longer: they start after the close if idle time follows. |

The last change alone, in one pair of simultaneous runs (8 clinics, 40 reports each): other threads' CPU during a report fell from 0.46 to 0.34 s in
the median and from 1.53 to 0.87 s at most, and the close from 4.5 to 4.4 s, which is within the noise. A first reading blamed the remainders for
reports of 1.3 to 3.4 s; most of that was other load on the machine.

With all changes, 1,000 clinics closed their six counted rounds after 5.2 to 7.5 s. A later, uncounted round with signatures and scores took 9.3 s.
After 100 splits all experts were current only after 5.6 to 7.3 s, against 4.5 to 5.1 s before.

Not built: closing without the last tenth of the reports. The slowest clinics are the same in every round, so they would never be matched or scored.

## The round core

`clinic/core/round.py` decides, and `clinic/rounds.py` runs its jobs. The core has no clock, because the only timer is the watchdog's, which must
not count a suspension. The two files are longer than the one that they replace, mostly by the types of the jobs. The cases of an overdue trainer remain.

## The rules in 0.4.0

A split or move happens between rounds. It commits an empty, higher-numbered version on the destination before
`clinics_moved`, so a moved clinic's version number still rises. A revoked clinic is moved back to the root lineages. A
lineage without members is closed once its saved contributions are merged. A head whose contributions were all retired also gets an
empty version between rounds, because their authors' names have used that base. So does a head that is below
[a version which a client has seen](../docs/serving.md#catching-up) in another cohort.

The new lineage of a split starts with the source's weights and its remainder, so a split needs no download and commits at the close.

A move first sends its clinic the destination's head (`Prefetch`), which the clinic downloads behind all other traffic. The move commits once
the clinic is live and has reported that version (`Prefetched`), or the one before the destination's last merge. Clinics that become ready within
2.5 s of each other move together. One that is absent or slow keeps its lineage, is asked again at each close, and delays nobody. No move
commits while training is paused or finished. A pending move is not in the ledger: the matcher's next fit repeats or replaces it.

A clinic downloads and scores the matcher's candidates after its closing report, and the scores arrive with its next one.
