# Routine remarks withheld mild labels

**Found by.** A tester, which is a model.

**Symptom.** With `Vitals reviewed` or `Blood drawn`, 114 to 141 of 200 notes abstained. After an upgrade from 0.4.0, trained phrases such as `passed out` raised the abstentions from 3 to 11 of 1,200.

**Cause.** Every unlisted word beside a vital function was doubted. Without the filter of trained terms, a statement had to exceed the collision bound, which was 93 of 9,000 notes.

**Fix.** Words of measuring and charting are skipped, and compounds, past heart conditions and responses to home remedies are harmless. Other remarks still withhold a mild label, which is a known issue.
Without the filter, a phrase counts as trained if its rarest word is as frequent as its rarest bigram. The figures are for the tester's export and 85 emergency wordings, on which the rule was also chosen:

| Rule | Abstentions of 1,200 | Untrained wordings that became mild |
|---|---|---|
| Collision bound of two buckets | 11 | 0 |
| That of four buckets | 6 | 4 |
| The two rarest terms agree within 20% | 7 | 2 |
| **The rarest word and bigram agree within 5%** | 7 | 0 |

`pulsatile bleeding` is still doubted, because collisions inflate its words. `airway compromise`, which 68 notes affirm, gets that model's own acuity 3 beside a cough.

**Test.** `tests/text/test_vital_functions.py`, `tests/model/builtin/test_critical_input.py`
