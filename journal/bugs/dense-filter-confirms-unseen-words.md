# A large vocabulary saturated the filter of trained terms

**Found by.** A developer, which is a model.

**Symptom.** After training on 28,000 NEISS notes, 48% of the dictionary words with an unseen stem got a colliding term's weights.

**Cause.** Each part of the filter had 3,840 bits for about 8,000 terms. A wider one had been rejected, because every shared update would grow beyond the first, which sizes the byte grant.

**Fix.** From revision 3, a part is stored four times as wide. A bucket is a remainder, so narrow marks are repeated to fill it, and a small vocabulary sends what it did before.
Clinics send wide marks only once a narrow part would be 40% full, and only after the gate's updates, whose 12,288 values they replace with 11,520. `model replace` resizes the filter without losing a term.

| Simulator, 75 hospitals, 20 rounds, notes split from the training files | Narrow | Wide |
|---|---|---|
| Unseen stems with a weight | 48% | 2.0% |
| Unseen words whose own term has one | 23% | under 0.05% |
| Diagnosis: accuracy, abstentions | 52.59, 0.86 | 52.57, 0.91 |
| Disposition as an acuity | 84.62, 1.88 | 84.45, 1.97 |

Twice the width would confirm 7% (calculated). To rotate through 24 narrow parts would cost no bytes in an update, but a new word would need four times as many rounds.

**Cost.** The shared parts grow by 23 kB, from 279. With a large vocabulary and five labels, a shared update has 36,417 values instead of 24,897. `transformer` and older networks keep the narrow filter.

**Test.** `tests/model/builtin/test_known_words.py`
