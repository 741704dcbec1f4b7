# Matching

**Problem.** Under conflict, one cohort per expert is limited to the majority's labels. The preliminary study found groups from
residuals, but left a spurious split, a purity of 0.69 to 0.80, and no way back or in for a clinic.

**Design.** A residual against the clinic's own experts vanishes once its cohort is right, so it could propose a split but never check
one. The residual here is against the shared layer alone. It is comparable across cohorts, so the coordinator refits all groups from
scratch and reconciles the ledger with the result. Splits, moves, rejoins and placement are then one mechanism, with no downloads
and no state to lose in a restart. Scoring heads on held-out notes is only a veto.

**Finding the groups.** Measured on signatures from round 6. "Gain" is the leave-one-out log-likelihood of one more group.

| Mixture | Purity, `conflict`, 150 clinics | Gains of the three true splits | Largest gain without conflict |
|---|---|---|---|
| Whitened residuals | 0.84 | 160, 120, 52 | 28 |
| Residuals weighted by the label order | 0.87 | 157, 90, 47 | 16 |
| **And variances re-estimated within groups** | **0.94** | 311, 342, 256 | 18 |

Wrong guesses:

- *Leave-one-out likelihood needs no penalty.* Clinics confirm each other's chance similarity, and noise gains about 10 per group at any
  network size. The threshold is 20 + 0.05 per clinic. A true conflict among 24 clinics gains 15 to 28, so small networks may stay
  unsplit; a split gained them only about 0.5 points over personal offsets (59.0 against 58.5).
- *Whitening is harmless.* It divides by the total variance, which includes the signal.
- *Signatures can use all notes.* Then the held-out notes help to choose the split that they are to confirm. They are now left out, and
  a split must show a gain, not merely no loss.
- *One threshold can both create and keep groups.* In a 320-round run of 60 clinics, accuracy fell from 66.5% to 63.4% after round 160. It
  looked like overfitting, but `skew` stayed level, and the lineage count fell at the same time: a weakly supported group had dissolved. Once a
  lineage is 40 rounds old, the threshold's constant is 8. The same run now has 66.4% at round 280 and 65.2% at round 320. This was found and
  checked on a reported seed, and affects no 40-round figure.
- *The general expert should split too.* It gained the clinics -0.3 to 0.5 points, but the exported model took one cohort's bias: under-triage was
  47.9% against 39.8% on noisy conflicting labels, and 37.1% against 29.1% after a spurious split of 24 near-IID clinics.

**Ablations before [the last tuning](quality-tuning.md)** (`conflict`, 200 clinics, 40 rounds, one seed, points of accuracy):

| Change | Scenario | Accuracy | Exported model | Peer bytes x |
| --- | --- | --- | --- | --- |
| No personalisation, no splitting | conflict | -14.6 | -4.5 | 0.99 |
| Proxy matching | conflict | -9.8 | -4.5 | 1.01 |
| Splits not confirmed | conflict | +0.0 | +0.0 | 0.99 |
| General expert may split | conflict | +0.2 | -0.8 | 1.00 |

Never splitting costs 10.0 points, and random cohorts of the same sizes 9.9. Confirmation changes nothing here, where the groups are true.

Proxies cannot see this conflict, because the groups write the same notes.

**Cost,** measured on one core of a loaded VM: a refit takes 1.2 s for 1,200 clinics and 10.4 s for 12,000, in one round of four.

## Small clinics, and splits by style

Measured on residuals from round 8, 200 clinics: clinics in the right group under `conflict`, and groups found without conflict.

| Residual of | Fewest notes | First generator | Second, two seeds | Groups in `iid`, `skew` |
|---|---|---|---|---|
| Shared layer | 3 | 180 | 166, 163 | 2, 2 |
| **Shared layer and general expert** | 3 | 182 | 167, 166 | 1, 1 |
| The same | 1 | 199 | 188, 189 | 1, 1 |
| All layers | 3 | 185 | 163, 168 | 1, 1 |

The two layers divide a term's weight arbitrarily, so the shared layer's residual depended on how a clinic spells its vital signs. The general expert is never
split, and can be included.

Signatures of single notes would place the small clinics, but disclose one patient's acuity. Instead the matcher publishes the groups' means, and a clinic returns
one log-likelihood per group, summed over at least three such notes. That places 181 to 186 clinics on the first seed, and gained 0.5 points together with the change above.

**Cost.** Searching the groups among the 300 clinics with the most notes took a refit of 1,200 from 0.71-0.80 s to 0.25-0.32 s of CPU, with the same number of splits,
on synthetic signatures and a loaded machine.

## The procedure in 0.4.0

Every clinic starts on each expert's root lineage. From round 6, in one round of four:

1. Each clinic reports, for each expert with at least three notes, the count and the mean error of the shared layer and the general expert
   (the *residual*). For all its other notes together, it reports how well each group of the previous fit explains them.
2. The coordinator fits one Gaussian mixture over all experts at once, with up to eight groups, and adds a group only if it
   predicts left-out clinics clearly better. Once a lineage is 40 rounds old, less evidence suffices.
3. For each expert, groups that do not differ significantly share a lineage. The ledger is brought to that state by splits
   and moves, which also places new clinics and rejoins cohorts that no longer differ. The general expert is not split.
4. Three rounds later, up to twelve members of a new lineage score its head and the root's on held-out notes. A lineage
   that does not gain is rejoined, and its members stay on the root for 48 rounds. One with fewer than 20 held-out notes
   cannot be judged and stays.

The matcher needs no state from before a coordinator restart. Conflict among a few dozen clinics is often split only in part, and is
then left to the personal offsets.
