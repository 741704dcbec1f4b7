# The transformer model

**Problem.** On real injury narratives, a preliminary study scored the built-in model at 50.1 and the neural one at 51.2, below pooled TF-IDF's 53.5. Its
prototype fine-tuned MiniLM's top three layers and reached 56.2, but lost a point with independent experts.

[The basis](public-basis.md) has the data and the tuning script. Figures are validation accuracy and loss from one run, unless they name the test notes.
The product has since changed as [transformer-blend.md](transformer-blend.md) and [transformer-cohorts.md](transformer-cohorts.md) describe. docs/quality.md has the final figures. The tests were written by a model.

## What each part gains

| With the authors' momentum and a head from zero | Validation | Test |
|---|---|---|
| The encoder alone | 54.7 | 54.3 |
| Averaged with the term model | 55.6 | 54.9 |
| With personal parts | 57.8, loss 1.208 | 56.2, loss 1.240 |
| With the initial head | 58.2, loss 1.187 | 56.4, loss 1.223 |

**The initial head.** A head from zero reached 50.0 in round 10. Linear discriminant analysis reached 51.7, and ended at a loss of 1.205, but needs a covariance
matrix in the shared update. Each label's mean feature needs only one sum for each label, and ended best. That run also centred the features and had a third of the
head's step, so their shares of the gain are not known. In the product it lowered the test loss from 1.244 to 1.231, and raised disposition's AUROC from 85.0 to 85.5.
Diagnosis accuracy did not rise: 56.1 against 56.2. The same commit removed the training bias below.

**The term model** is fitted to the labels alone, since the gain is that of an ensemble. Pooled, it scores 54.4, or 54.1 under the two-note rule. Federated proximal steps
scored 52.9 with one precision for all terms, and 49.7 with a third of it, because a merge doubles a common term's full step. Inverse document frequencies gave 53.4, and a precision
that grows with the root of a term's frequency 53.7. 8,192 buckets scored 53.6.

**Personal parts.** Most of their gain is a bias for each label: hospitals code alike injuries differently. A head on the features adds 0.3. A weaker prior on the bias gained 0.35 at the
smallest hospitals. Personal term weights, a matrix on the probabilities, a bias from all notes and a temperature gained nothing.

**Wrong guess:** that the general expert should train with each clinic's bias, so that clinics do not pull it apart. With personal parts it scored 57.8 against 57.6, at a
loss of 1.208 against 1.206. Without them, as in an export, it scored 54.8 against 55.9. Only routed experts still train with it.

Batches of 8 notes gained nothing. Dropout of 0.1 on the cached states was behind in round 20, and was stopped.

## Routed experts

They fit what the general expert leaves, with a quarter of its step and a decay, and the general expert trains without them. The model without routed experts is therefore
the same run with them set to zero. Their step and decay are first guesses: a run with them takes a CPU-hour, and none was repeated with other values.

| Test notes, before the initial head | With | Without | Lineages |
|---|---|---|---|
| Diagnosis | 56.15 | 56.20 | 68 |
| Disposition, AUROC | 84.89 | 85.02 | 102 |
| Half the hospitals swap `fracture` and `sprain` | 54.86 | 54.51 | 77 |

Signatures are the term model's residuals, which need no encoder. Under the swap, one fit of the matcher in round 10 grouped 67 of 73 hospitals correctly. In the full run, 13 experts split, and each new cohort
had 23 hospitals of one practice and none of the other. The gain is small all the same, because the swap is learned by the general expert, which is never split.

Without a conflict, the hospitals' biases cause splits that gain nothing. Removing each clinic's bias from its residuals ended those, but the matcher then found no groups under the swap either.

On generated triage notes with conflicting practices (24 clinics, 4,472 notes), the model scored 55.9, or 55.6 without routed experts, and the built-in model 60.8. The cause was not
examined. Unlike the built-in model, it has no ordered label basis in training, no adaptive priors and no term weights in its routed experts. BANKING77 scored 94.5.

## Cost

PyTorch's fused attention took 0.8 s for 128 notes in bfloat16, and the plain one 0.46 s. Each batch has a new shape, so oneDNN's cache of 1,024 kernels took over 500 MB and
saved no time; it now has 64. **Wrong guess:** that a larger cache would be faster. With 8,192 entries a simulator grew by 4 GB in two rounds, at the same speed.

The personal fit passed the upper layers in a small batch for each routed expert. Each note now selects its expert's factors inside one batch, which gives the same logits.

## Design

The model reuses the built-in model's parsing, gate, column statistics and abstention tests, through an instance of its trainer that never trains. A second copy of those rules
would have had to repeat every fix to them.

The encoder runs as a whole with half its layers bypassed, instead of being called layer by layer, because MPNet and DeBERTa pass position biases between layers. A probe at load compares
the halves with the whole. Weights are loaded from a directory of links to the digested files, since `config.json` can name any other file as the weights.
