# An expert is trained only where a batch will follow

## Problem

A masked contribution can only be merged with those of two other clinics. A clinic selects its experts by itself, and starts training before the
coordinator knows the others' selections. A saved contribution must also be merged in the end, whatever happens to the other authors.

## Options

| Option | Result |
|---|---|
| Wait for the assignment before training | A clinic with one rare expert waits for every intent, so for the detection of any new pause (about 1 s), and delays all its lineages. The straggler timer starts only once most have saved, so it would need a timer of its own. |
| Decide from the reported usage | A clinic uses far more experts than it trains in a round. |
| Complete a batch with zeros | Its sum is then the one real contribution. |
| Expire a leftover | Breaks P1. |
| **Forecast, train at once, and gate the upload** | No wait. Each intent names the next round's selection, so the opening omits what will lack authors. Where a forecast is missing or wrong, an update is trained and dropped. |

An assignment is sent as soon as a lineage has its authors, and again when another has. One message after all intents would start the uploads only after
the last clinic's selection.

Five authors are required from 40 trainers on. Below that, most routed experts would never find five. That threshold is a guess, not a measurement.

## Leftovers

If authors fail after the assignment, the saved contributions stay unsealed. The next opening requires other members to train that expert: first those who
select it anyway, then its users, then any trainer, and one more for each round that fails. A run that has reached its limit opens further rounds for this alone.

A cohort can be too small only after revocations or changed notes, because splits and moves are limited. Moving its leftover to another lineage would apply it to a
base that is not an ancestor (P4). So the cohort borrows users from the largest one until the leftover is merged, and is dissolved otherwise.

A batch has one basis. So no merge folds while a leftover exists, and no masked contribution is saved while a merge folds. Replanning without the fold would keep that late work,
but would run most merges of a large cohort twice. A custom model folds at every merge, so that refused all of a slow trainer's late work (4 of 4 on a real cluster). Its delta is now projected
onto the newest bases when its training ends (0 of 4).

A contribution waits for good only if fewer than three clinics of the network can train its expert.

## Waiting contributions in 0.4.0

A saved contribution whose other authors have failed stays unsealed, and never expires. The following rounds require further clinics to train its expert, also after the
limit of `--rounds`, and a cohort that lacks them borrows clinics from another. A fold waits for it. A slow trainer's delta is
projected onto the newest bases, and is refused as `stale_base` only if a fold overtakes its upload. API deltas need no batch, and merge even alone.
