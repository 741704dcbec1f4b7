# The note generator

**Problem.** The quality benchmarks need five scenarios with known ground truth, at 1,000 clinics and three seeds, and
the demo needs notes that a person can read. If the generator is too easy, every method ties; if practice groups show in
the text, a pooled model learns them and matching looks useless.

**Choices.**

- Acuity is a rule on things that are in the text: the complaint, warnings that are not negated, and abnormal vitals that
  matter for this complaint. The same warning has different weights under different complaints, and an abnormal vital is
  a distractor under most. That interaction is the work left for experts. Independent words drawn from per-label distributions,
  the cheaper option, are classified optimally by a linear model, so that was not built.
- `skew`, `conflict` and `garbage` share their texts for a given seed, because texts and labels use separate random
  streams. A difference between them is then due to labels alone, and the text cannot reveal a group.
- Conflicting complaints are three of every eight in popularity order. An unstratified choice of 18 would let the share
  of conflicting notes swing with the seed, since popularity is Zipf.
- A clinic's notes are assembled from object arrays, one field at a time, not note by note. 1,000 clinics take 1.2 to
  1.8 s, so no cache is needed.
- Writing into a directory that is not empty is refused: it might hold real exports, and leftover clinics from a larger
  run would silently join the next cluster.

**Difficulty,** measured with an untuned scikit-learn logistic regression on word 1-2-grams (C = 0.3), 200 clinics,
seed 0, 56,131 training notes, mean per-clinic accuracy. These are a check of the generator, not the tuned baselines.

| Scenario | Pooled | Per true group | Labels 1 to 5, % |
|---|---|---|---|
| `iid` | 71.2 | | 6, 17, 33, 32, 12 |
| `skew` | 70.5 | | 6, 17, 33, 32, 12 |
| `hot-rare` | 79.5 | | 5, 16, 37, 36, 7 |
| `conflict` | 59.4 | 62.7 | 7, 17, 31, 31, 14 |

Conflict costs the pooled model 11 points. Fitting each true group separately recovers only 3, because it also divides
the data for the complaints that do not conflict. That is the case for splitting single experts.
