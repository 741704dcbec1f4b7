# The transformer's cohort expert, and its last tenths

**Problem.** When half the hospitals swap `fracture` and `sprain`, cohorts of routed experts gained 0.35 points, against a target of 1.5. The swap spans 13 topics, each with few notes.

Figures are from 14,895 validation notes of the training year, without abstentions. They come from fits on the stored logits and features of one trained general expert, so all rows of a
table share its noise. [docs/quality.md](../docs/quality.md#real-notes) has the product's.

## Options

Splitting the general expert would halve every label's notes. A label matrix for each cohort, through which the general expert trains, starts at a saddle point, where memorised notes
agree with both cohorts. Neither was built. One linear head on the features, which every note reads and the matcher splits, has neither problem.

| Under the swap | Accuracy |
|---|---|
| One model with personal heads | 55.4 |
| A cohort head that is never split | 55.7 |
| The true cohorts: a pooled fit; 30 rounds of proximal steps | 57.1; 57.0 |
| The matcher's cohorts as they were: three groups | 56.6 |
| Group scores of rare topics also for 16 dimensions | 56.8 |
| The same, with 40%; 70%; all of each clinic's bias removed from its residuals | 56.6; 56.7; 55.7 |
| Without the swap | 57.3 |

Removing part of the bias gained no accuracy, but gave two groups instead of three, with 68 to 70 of 75 hospitals in the right one, and no split without the swap. Removing all of it hid the groups, so half is removed.
Signatures from the whole model's logits, and 16 principal components instead of 8, gained nothing. What remains is the misplaced hospitals. **Next:** let each clinic score every cohort's head on its own notes, and move to the best.

## Without a conflict

| Each added to the rows above it | Accuracy | Loss |
|---|---|---|
| Before | 57.34 | 1.205 |
| A personal fit on 512 notes instead of 256 (1,024 gained no more) | 57.56 | 1.200 |
| Equal shares of the encoder and the term model | 57.52 | 1.196 |
| Stronger personal priors, and more iterations | 57.64 | 1.195 |
| Without the per-topic fit's offsets (the product drops only the one for all notes) | 57.72 | 1.193 |
| Not shipped: a prior covariance of the labels, fitted across hospitals | 57.83 | 1.191 |
| Not shipped: personal term weights | 57.70 | 1.188 |

**Wrong guess:** that these 0.4 points would reach the test notes. Their loss fell by the same 0.013, but their accuracy stayed at 56.1 to 56.2.

Abstentions cost 0.3 points. Nearly half of the built-in model's, on these notes, were ordinary long notes that counted as unfamiliar, so the transformer's table of term frequencies
is four times as long; its abstentions did not fall in total, since those on uncertain negations were added. Most of the rest are misspelt words that may hide a finding.

## On real clusters

75 clinics on 32 cores, with masks, 40 rounds and the test notes, one run each. Under the swap, the product scored 55.15, and 54.43 with only its general expert. That gain of 0.7 is twice the earlier one, and half of what
the stored logits promised. The cohorts of that run were not recorded. Likely causes, none tested: signatures from an early term model, splits undone by the held-out check, and the routed experts' noise,
which together with the cohort expert raised the loss by 0.01 without a conflict.

Rounds 5 and 6 took 44 s in three runs before the integer coordinates and the shared batches (854e0eb). Later rounds now take 16 to 19 s. With only the general expert they took 12 s before, and 12.8 s with masks and twice the personal notes.

The dispositions scored an AUROC of 84.9 as a [blend](transformer-blend.md), against 85.5 for the general expert alone in an earlier simulation. **Next:** run two labels without the built-in model.

## Cached features, and a factor on the cohort's head

[Cached features](transformer-speed.md) let the cohort expert train on 512 notes instead of 64. These figures are from one simulation without routed experts, on the validation notes.

| Under the swap | Accuracy |
|---|---|
| One model with personal heads | 55.4 |
| The matcher's cohorts | 56.5 |
| **With a personal factor on the cohort's head** | 56.6 |
| The true cohorts, refitted on the stored features | 57.2 |

The matcher split in round 6, and left 7 of 75 hospitals in the wrong cohort. Six of those learn a factor of -0.5 to -1.6, and most others a positive one. Without a conflict, the factor gained 0.2.
Other shares of the bias, Pearson residuals and the whole model's logits left 6 to 10 misplaced, or hid the groups. **Next:** move a clinic whose factor is negative.

Without a conflict, none of these gained more than 0.15: RBF or TF-IDF kernels in the personal fit, 1,024 personal notes, other shares of the two models, and a pooled model of character n-grams.
Abstentions cost 0.3, and are nearly all on misspelt words and on emergency terms that injury notes rarely train.

**The dispositions.** The built-in model's share had settled at 0.54, with a validation AUROC of 85.9; at 0.15 it was 86.6. Its 560 validation notes left the prior to decide, and the evidence
favoured that model for the hospitals' biases, which its cohorts had learned. Both models are now scored with each clinic's bias, and the prior favours the encoder from about 20,000 notes.
