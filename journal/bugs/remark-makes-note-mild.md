# A remark made an urgent note mild

**Found by.** A tester, which is a model. The developer, also a model, found the second complaint while looking for the cause.

**Symptom.** `Alert and oriented x3`, or `and` alone, gave a fifth of the urgent notes acuity 3 to 5. `Wearing ID band on left wrist` did so for 45%, and `sore throat` for 70%.

**Cause.** Function words were only one case. There are three:

- A linear model applies a word's weight outside the context that trained it. `and` had occurred only in `cough and congestion` and the like, and `wrist` only in injuries.
- Such a word also moves the note to another expert, which lacks the weights of the real complaint.
- Irrelevant trained remarks have noise weights of 0.1 to 0.4 logits, mostly in the mild direction.

**Fix.** [Revision 3](../../docs/model.md#remarks), in `model/builtin/remarks.py`. It trains as revision 2 does. It is a revision because it changes labels, which an approved release must not do.

## Options

Simulator, one network each. The settings were chosen on notes split from the training files of the generators and NEISS, whose dispositions served as acuities 2 and 3, and on other seeds of the rest.
Costs are in points of accuracy, against the row above that was kept.

| Option | Result |
|---|---|
| **A clause with untrained words cannot lower the urgency** | Free. `Alert and oriented x3`: 112 of 500 to 1. |
| Neither can any function word | Fixes `and`, but costs NEISS 1.2, whose prepositions carry meaning. **Only a weight over 0.5** is free. |
| **The gate omits such a clause** | Free. `Son will bring medication list to the desk later`: 117 to 0. |
| **Clauses with a weight under 0.5 are dropped, up to a sum of 1** | -0.1 to +0.3. `lives alone. took ibuprofen. hx HTN`: 52 to 1. Dropping only their net sum left 1%. |
| Every later clause without a finding | Costs the second generator 1.3, and 3.2 if the gate omits it too. |
| **A later clause whose bigrams are rare** | Costs NEISS 0.1. `Patient resting comfortably in bed, call light in reach` there: 76 of 188 to 3. |
| A second complaint, found by the gate's word vectors | Costs 0.6 to 4: a note's own findings are often as far from its complaint. |
| A second complaint, found by its weight in the shared layer | `sore throat`: 351 to 29. Costs the second generator 1.0, where `known epilepsy` rightly lowers a seizure's acuity. **Without known conditions** it is free, and costs NEISS 0.3. |
| The least weight of that complaint: 1 or **0.7** | With 1, one network missed `sore throat` at 0.996. With 0.7, `tender on palpation` no longer lowered chest pain, which cost it 0.5, so a word of care or course now qualifies a finding too. |
| It must exceed the first complaint's by 0, **by 0.3**, by 0.5 or twofold | With 0, two clauses that always occur together split, and a simulation test lost 3 points or more. `sore throat`: 29, 40, 58 and 67 of 500. |
| **The gate omits a clause only if half of its words are untrained** | With any one word, it omitted real complaints: an `apparently` in every clause cost 1.5 to 5 points against revision 2. It still costs 0.3 to 2.7, with less under-triage. The remark about the wrist then changes 31 of 217 on NEISS, instead of none. |
| The same for a leading mild complaint | Costs 1 to 6, because `sore throat. +stridor` has the same form. It remains a known issue. |

## Cost

Revision 2 and 3 of the same weights, on a seed that chose nothing. Eight further remarks were written for these checks, and one of them changed a rule. The last two columns are percent of the urgent notes that became mild.

| Model and notes | Accuracy | Under-triage | Over-triage | Those remarks | `sore throat` |
|---|---|---|---|---|---|
| `builtin`, first generator, `conflict`, 100 clinics | 74.0, 73.6 | 17.2, 14.9 | 3.4, 4.6 | 1.1, 0.0 | 65, 21 |
| Second generator | 87.2, 86.7 | 6.9, 6.2 | 2.2, 3.2 | 0.2, 0.0 | 34, 4 |
| Short rows, 6 clinics | 53.7, 53.8 | 49.7, 48.2 | 12.7, 13.4 | 5.0, 0.0 | 34, 0 |
| The same with columns | 61.4, 61.5 | 33.0, 32.5 | 11.1, 11.2 | 3.4, 0.0 | 13, 0 |
| `neural`, first generator, 16 clinics | 68.9, 69.7 | 21.8, 15.5 | 5.1, 6.5 | 8.2, 0.4 | 50, 12 |

On the NEISS split that guided the settings, accuracy fell from 85.4 to 84.5 and under-triage from 69% to 61%. Its 17 diagnoses and its own two labels are no acuities, so their answers are unchanged.

The transformer normalises its terms and weighs its encoder most, so removing a clause's logits does not apply to it. In six clinics, those remarks changed 4 of its 312 answers, and `sore throat` 19 of 39.

**Test.** `tests/model/builtin/test_critical_input.py`
