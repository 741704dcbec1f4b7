# The transformer contains the built-in model

**Problem.** The transformer did not abstain on uncertain negations, and was 5 to 6 points below the built-in model on generated triage notes. Tests and phrases were written by a model.

## Reusing the rules was not enough

The built-in model scores a note's other readings, and abstains if they disagree. With only that added, a small trained network still gave `no insulin seizure today` the mildest label.
The rules read the seizure as reported, and the term model agreed by 0.9 logits. The encoder had seen `insulin` and `today` only in mild notes, and outvoted it by 14 logits.
A mean of logits lets either model veto the other without limit.

## Options

| Option | Verdict |
|---|---|
| Hide negated words from the encoder | Not built. `no pulse` is a finding. |
| Train the encoder on the built-in model's residuals, or give that model a fixed large share | Not built. It would fit generated notes, and lose the ensemble's gain on real ones. |
| Copy the ordered label basis, adaptive priors and routed term weights into the term model | Not built. It is a second built-in model. |
| **Train the whole built-in model beside it, and mix probabilities in a learned share** | Shipped, for up to five labels. More would exceed the byte budget. |

Each clinic sends, inside the masked shared update, its validation notes' log-likelihood under nine shares. The share is the posterior mean. It has no step size, and with few
validation notes the prior favours the built-in model.

| `data generate --scenario conflict --clinics 24 --seed 7`, one run each | Round 10 | 20 | 40 | Loss |
|---|---|---|---|---|
| The transformer alone, without routed experts | 55.4 | 59.8 | 60.6 | 0.905 |
| The built-in model | | | 67.1 | 0.785 |
| The blend | 66.1 | 68.1 | 68.2 | 0.736 |
| The built-in model's share in it | 0.94 | 0.74 | 0.63 | |

These runs had exact merges and no minimum of authors.

**Remaining risk.** Where validation notes give the built-in model less than half, and with more than five labels, the encoder can still outvote a reading that the rules are sure of.
