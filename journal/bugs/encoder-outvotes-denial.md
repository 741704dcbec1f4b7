# The transformer's encoder outvoted a plain denial

**Symptom.** Four clinics with six labels reported `seizure`, and never denied it. `no seizure` got the most urgent label, and `no fever. chest pain` and `cough, no pulse` the mildest.
With five labels, the same happened once validation preferred the encoder. The phrases are model-labelled.

**Cause.** The encoder hardly tells a denial from a report, and its logits are far larger than those of the term model, which read all of these correctly.

**Fix.** Training and weights are unchanged. If a note has a negation and the term model prefers another label by 0.25, the note is scored again without its negated words.
If that ends the disagreement, the term model takes the encoder's vote. Otherwise the encoder may have read a paraphrase, and keeps it. Cohorts' and personal corrections apply either way.

| 12 clinics, 8 simulated rounds, one routed expert a round, one run; before and after | Test notes | Accuracy, % | Abstentions, % | Answers changed |
|---|---|---|---|---|
| NEISS diagnosis | 14,726 | 49.08, 49.08 | 0.92, 0.94 | 2 |
| NEISS disposition | 14,726 | 86.09, 86.09 | 0.85, 0.85 | 0 |
| First generator, `skew`, with a sixth label | 2,371 | 50.40, 50.61 | 1.98, 1.98 | 12 |
| Second generator, `conflict`, with a sixth label | 750 | 66.40, 66.80 | 1.33, 1.33 | 4 |

**Options.** They were compared on the same NEISS and first generator's test notes, so the margin is not validated on new ones.

| For a note with a negation | Wrong, of 33 probes | Further correct answers: diagnosis; first generator |
|---|---|---|
| As before | 24 | |
| Always the term model | 0 | -19; -14 |
| The encoder never reads negated words | 5: each `no pulse` | +11; +4 |
| The term model, if it agrees with the encoder once the words are affirmed | 3: `no fever. chest pain` | -2; -5 |
| The term model, if its margin is 0.5 | 1 | 0; +1 |
| The same with 0.25, without the second scoring | 0 | +2; +10. It would overrule every paraphrase beside `no fever`. |

**Limit.** Where the term model is itself unsure, the encoder decides.

**Test.** `tests/model/transformer/test_denials.py`
