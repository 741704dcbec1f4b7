# Declared columns

The testers were models, and all labels here are synthetic except those of the MIMIC-IV-ED demo.

**Problem.** A cell's type was inferred from its spelling and its column's name, and a column's unit from the median of the network's values. Each clinic
then stored what its own notes had shown about their unit. Five faults had that one cause:

| Fault | Inference |
|---|---|
| ICD-9 `780.39` (convulsions) got the label of `780.52` (insomnia) | A cell that looks like a number is a measurement. |
| A new phrase in a column `treatment` allowed only an urgent label | Up to four words are a category, unless the name is on a list. |
| A glucose of 70 mmol/L got a mild label at a clinic without values, or from a shared export | A clinic's unit shows in its notes. |
| A refit after a disk loss could not reproduce an approved model | The stored unit came from notes that no longer existed. |
| An age below `Tage` was read in years | An unknown word beside the header is a title or a visit. |

**Decision.** `--column NAME:TYPE[:UNIT]` is in the genesis record, and a clinic's own unit in its configuration. The inference moved to `data check`, where a person reads it.
A code has one hashed term. A fit is now a function of the notes and the weights, so the stored units and the search through up to 1,024 variants of them are gone. The check of under
five values runs once, at `join`. Of the 14 codes of the reproduction, all now get their trained label. On the MIMIC-IV-ED demo (3 clinics, 163 training and 44 test visits, 12 rounds, one run),
the proposed declaration ran unchanged: `builtin` scored 52% and `neural` 55%, which is too small a sample to say anything about accuracy.

## What stayed, against the plan

- **The vote on a column's magnitude.** It looked like a vote on the unit, but it is also the only median that masked sums allow. Without it, one clinic of five with
  numbers 1,000 times too large would move every quantile by a factor of about 2 (calculated from the clip of 4 on the asinh scale). It no longer decides a unit: numbers that contradict a declared one do not vote.
- **The comparison of a clinic's numbers with the network's.** It changes no value and keeps no state. Deleting it would turn a forgotten declaration from an abstention into a wrong label.
- **A list of neutral words for a row of units.** Wrong guess: that any English word beside a known unit is neutral. A comparison of both releases on 8,640 generated headers showed
  that an unknown unit in plain English, such as `decades`, was then read as no unit at all. It also showed that refusing every unknown cell above a column refused a title such as
  `St Mary's Hospital` in column B. Only a single word that is not English, without a caption, is refused there now. A brand name in that position is refused too: nothing tells it from `Tage`.

## Earlier networks

| Option | Result |
|---|---|
| A ledger record with the fitted declaration | Rejected. A clinic parses its notes before it has the ledger or the shared parts, and each release has its own fit. |
| One type for each column, from its fit | Rejected. A column such as `asthma_hx` has numbers and prose, so either type changes some answers. |
| **A migrated column keeps typing its cells one by one, and its unit is read from its quantiles** | 800 answers of a released network's two exports are identical, unusual cells included. A promoted release keeps its answers, also after a disk loss. |

So ICD-9 codes stay numbers in such a network, because its weights were trained on them as numbers. Wrong guess: that the check of written units could go for all networks. Where every clinic
writes `5.5 mmol/L`, the fitted unit is mg/dL, which nobody chose, so a bare `70` would have become mild. Migrated columns keep that check.

**Cost.** A clinic that declares nothing loses the protection of a stored check once its notes have under five values of the column. The source grew by about 600 lines: the proposal, the
declaration, codes and conversions outweigh what was deleted.
