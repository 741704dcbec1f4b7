# The public basis, its ranks and the merge rule

**Problem.** Masked contributions can be added only if all clinics express a matrix's change in the same coordinates. A preliminary study
put the cost of a fixed seeded basis at 0.4 to 1 point, and that of a basis that each merge updates at nothing, but it chose its settings on the test
notes. A rural clinic can upload 1.5 MB and download 6 MB in a round.

**Decision.** One fixed seeded basis for each matrix and expert, of rank 16 for the general expert and 2 for routed ones. The merge stays a
weighted sum without state, and the authors add the momentum. Eight bits suffice for contributions and versions. Folds are harmless, and not needed
for accuracy at this size.

## Method

NEISS diagnosis: 75 hospitals, 35,212 training notes, 17 labels, MiniLM's top three layers, 40 rounds. These runs used a script with its own
forward pass, without the filter, abstentions or routed experts; the script is not in the repository. Settings were chosen on 14,895
further notes of the training year, which are in the training files of the full set. The test notes are from the next year.

Each row is one run, and accuracies within 0.4 are noise. The loss is steadier. "Encoder" is the fine-tuned encoder alone, and the
other columns add the term model and personal parts. Unless stated, the head starts from linear discriminant analysis.

## The basis

All with Nesterov momentum 0.8 in the merge. Values are those of the 18 matrices; 21,000 small values travel besides.

| Basis | Thousand values | Validation: encoder | Accuracy | Loss | Test: encoder | Accuracy | Loss |
|---|---|---|---|---|---|---|---|
| None: full rank | 5,308 | 55.6 | 58.3 | 1.187 | 55.2 | 56.8 | 1.226 |
| Left and right bases that each merge updates, with error feedback, rank 16 | 295 | 55.3 | 57.9 | 1.189 | 54.8 | 56.7 | 1.228 |
| **Fixed, rank 16** | 166 | 55.3 | 58.0 | 1.205 | 54.5 | 56.7 | 1.238 |
| A new seed in every round, rank 16 | 166 | 55.0 | 57.8 | 1.194 | 54.3 | 56.3 | 1.237 |
| Alternately left and right, each the span of the last merge, rank 16 | about 166 | 54.5 | 57.5 | 1.207 | 53.4 | 56.3 | 1.249 |
| Fixed, rank 8, 8 bits | 83 | 54.7 | 57.5 | 1.216 | 53.9 | 56.3 | 1.260 |

Error feedback recovers the loss of full rank, but no measurable accuracy. It took 30% more CPU time, and needs 78% more values, a dense buffer for each
trained expert, and a rule for late work on an older basis. **Wrong guess:** that following the merged gradient would beat a random basis
for the same bytes. At the random basis's step size it scored 46.0 in round 10, and it needed a step seven times smaller.

A [better initial head](transformer-model.md) then gave the fixed basis the loss of full rank: 1.187 and 1.223. The other rows were not repeated with it.

Without momentum, rank 32 against 16 scored 57.7 against 57.6 on validation, with a loss of 1.203 against 1.214. It would not fit the upload at 16 bits.
Ranks of the routed experts other than 2 were not tried; [they gain little](transformer-model.md#routed-experts) at this size.

**Each column of the basis has one entry, +1 or -1.** Against dense random signs it scored 52.3 and 52.1 in round 20, with equal loss.
Its rows are exactly orthogonal for any width, an element of the change is one coordinate without rounding, and full rank is a signed
permutation. `model/basis.py` derives it from BLAKE3 and a stable sort, so it depends on no generator of NumPy or PyTorch.

**The step** of Adam is 5e-3 for a basis with rows of unit length, 25 times that of full-rank training. In round 20, 3e-3, 5e-3 and 1e-2 scored
52.8, 53.1 and 52.2 with a head from zero.

## The merge rule

| Fixed, rank 16 | Validation: encoder in round 10 | 20 | 40 | Accuracy | Loss |
|---|---|---|---|---|---|
| Twice the mean, as the network merges | 51.7 | 52.3 | 54.4 | 57.6 | 1.214 |
| The mean, with momentum 0.8 in the merge | 51.7 | 53.7 | 55.3 | 58.0 | 1.205 |
| A head from zero: twice the mean | 46.6 | | | | |
| Momentum 0.8 in the merge | 50.3 | 53.0 | 54.6 | 57.7 | 1.208 |
| **Momentum 0.8 from the authors** | 50.0 | 53.1 | 54.7 | 57.8 | 1.208 |
| Momentum 0.9 from the authors, with other step sizes | 50.6 | 53.0 | 54.4 | 57.6 | 1.210 |

Twice the mean overshoots: with a new seed in every round it fell from 51.5 to 46.0 between rounds 10 and 20.

Momentum in the merge would apply a contribution again, and be state that holders must keep. The last step is public, though. Each author starts from the
weights plus 0.8 times that step, and sends the result, halved because the merge doubles it. That costs no bytes. An author that has missed a round,
restarted or seen a rollback sends none. The price is that an API contribution to the general expert, or a faulty one, is continued like any other.

**That price was wrong to pay:** one contribution was applied about five times. Momentum is linear, so each author now keeps a velocity of its own steps, and sends Nesterov's step
from that. With constant weights, their sum is the row "momentum 0.8 in the merge", and no author continues another's work. The two were not compared in the product.

## Rounding

Stochastic rounding, with a range of 8 times each tensor's root mean square. With 4 bits for contributions and 8 for the merged step, the run with the
authors' momentum scored 57.6 instead of 57.8, with a loss of 1.208 for both; on the test notes, 56.2 and 1.240 for both. 16 bits were therefore not run.
The shipped encoding has one unit for a whole contribution. With it, the general expert scored 56.1 on the test notes at a loss of 1.218. Exact merges had scored 56.1 and 1.231, before the
personal fit was retuned, which gained 0.4 and 0.013 on validation. So the loss shows no cost, and the accuracy at most one within the noise. No run changed the encoding alone.

## Bytes

Calculated for 17 labels. The general expert has 166,000 coordinates, 21,000 small values and 139,000 term weights. A routed one has 27,000 values.

| | Values | 8 bits | 16 bits | 32 bits | Budget |
|---|---|---|---|---|---|
| Upload: the general expert and four routed ones | 436,000 | 0.44 MB | 0.87 MB | 1.74 MB | 1.5 MB |
| Download: all 64 | 2,046,000 | 2.0 MB | 4.1 MB | | 6 MB |

Masked values of up to 27 bits fit. The term weights should travel as they are, and a routed expert should omit them and the layers' vectors.

## Not measured

Ten times the notes, where a fixed basis may cost more and folds may pay; more than 40 rounds; a second seed.
