# Notes of experts with too few authors

**Problem.** With masks, an expert is [trained only if three or five clinics select it](few-authors.md). A small network then leaves most routed experts
at their initial weights. Their notes still train the shared layer and the general expert, which are solved jointly with whatever experts remain, but
those cannot learn that a term matters only within one topic.

**Decision.** The selection is unchanged. In a network of at most 10,000 notes with ordered labels, each clinic also fits private weights for the pairs of a
term and a routed expert. A recruited clinic trains its expert on five notes, borrowed from other experts if necessary, because a delta of zeros would hide nothing.

The simulator, `builtin`, the first generator's synthetic notes, 40 rounds, exact merges, seeds from 10. Cells are `skew` / `conflict`. A model ran the experiments.

| Clinics (seeds) | 3 (8) | 8 (6) | 24 (3) |
|---|---|---|---|
| Any author count | 51.8 / 47.2 | 59.2 / 56.7 | 72.3 / 64.5 |
| Three authors | 51.3 / 47.1 | 57.7 / 54.9 | 71.8 / 65.0 |
| With a selection common to all clinics | 51.4 / 47.2 | 57.4 / 54.8 | 71.7 / 64.9 |
| Instead, personal weights for untrained experts only, precision 4 | 52.9 / 48.2 | 58.0 / 56.1 | 72.0 / 65.3 |
| **For all experts**, precision 4 | 53.0 / 48.2 | 58.1 / 56.7 | 71.8 / 65.0 |
| Precision 1 | 53.0 / 48.5 | 58.0 / 56.6 | 71.3 / 65.1 |

A network of an earlier release does without them: after a disk loss, a clinic must reproduce the fit that it has promoted. The product uses precision 3. It fits all experts, which needs no knowledge of who trained what. Eight clinics still lose a point on `skew`.

## What a clinic should select

A clinic takes turns among its experts, favours those of which it holds a large share, and starts its rotation at a phase of its own. **Wrong guess:** that
a phase common to all clinics would bring a rare expert's authors together. It gained only where five authors were required of 24 clinics: 69.1 became 70.8,
against 72.2 without the rule. With three of 24 it gained nothing, and with five of 60 it lost 0.2 to 0.3. An expert lacks authors mostly because few
clinics have five notes for it at all, and a common phase would also merge fewer experts in a round. So a clinic should keep selecting rare experts more
often than their note counts suggest, and forecast its next selection exactly.

Five authors of 60 clinics cost 0.8 / 0.5 points (one seed), and of 200 clinics 0.2 on `hot-rare` and 0.3 on `conflict`. Networks of 40 to 100 clinics
are the worst case: they need five authors, and most have too many notes for the personal weights. Unordered labels were not measured.

## The gap on `iid`

With 200 clinics and three seeds, the first generator's `iid` fell from 82.2 to 81.3, more than any other scenario. **Wrong guess:** that its small clinics
leave rare experts without authors.

| Seed 104 | Accuracy |
|---|---|
| Before masks | 84.06 |
| Now | 83.32 |
| Any author count; three authors; three notes for a contribution | 83.43; 83.39; 83.36 |
| Exact merges | 83.27 |
| Without the [limit on a clinic's influence](faulty-clinic.md) | 83.86 |
| With it, and the other coefficients raised to restore the step's length | 83.30 |

The limit causes most of it, and not by shortening the step. The updates that it cuts seem to be the informative ones. A looser limit for experts with few
authors then raised the three seeds' mean to 81.8, `hot-rare` to 79.4 and `conflict` to 80.6, all within 0.5 of the figures before masks.
