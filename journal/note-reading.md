# Every part of a note is used or reported

**Problem.** Testers, which are models, kept finding notes whose answer rested on input that was dropped, misread or never trained. Fixing them one at a time never ended. This change builds four properties instead, which
`tests/model/test_note_properties.py` checks for the three shipped models, with and without columns: layout changes no answer; untrained words add no weight; a worse vital sign is never milder; and what is not used is reported.

The terms of stored weights must keep their meaning, so the new terms belong to the option `revision=2` of new networks. A stored network gets the layout rules and the further abstentions.

## Vital signs

The reader of columns now also reads networks without any. A value moves to an implicit column with fixed levels, so no encoder sees its spelling. Fixed levels need no shared statistics.
Their labels had counted as known words, so removing them made a detailed note unfamiliar. Each moved value now counts as one.

| Monotonicity | Result |
|---|---|
| Cumulative levels alone | Not guaranteed, because a level's weights are learned freely. Not measured. |
| For each pair of adjacent labels, the highest odds of any milder value | Exact for one softmax. Applied inside the normal range too, it cost short rows with columns 1.4 points. It also cannot raise label 2 without label 1: where low glucose was 1 and high glucose 2, both got 1. |
| **The most urgent label of all combinations of milder values** | Exact for the transformer's mixture too, and changes only answers that would break the property |

Beyond 8,192 combinations, which takes five severely abnormal values, some are skipped. The transformer's choice between its encoder and its term model beside a denial is made for the actual values only.

## Untrained terms

The frequency tables are saturated, so they cannot show that a term is untrained. The Bloom filter of frequent words now holds every word and stem that two notes of a clinic have, in as many bytes: six parts with one hash function each.
A bigram counts if both stems do and neither table has zero for it. A clinic's personal weights apply only to terms of its own notes or of the network's.

**Limit.** NEISS's 35,000 notes fill 88% of the filter, so it confirms about half of the unseen terms (calculated from that share). Terms on which a mild label depends therefore have three keys each.
A filter that refuses 99% would need about 3.5 times the bits, and so 9,000 more values in each shared update, which then exceeds the first one that sizes the byte grant. Eight parts already exceeded the shared parts' 300 kB.

**Privacy.** The filter used to show only words that the tables call frequent. It now shows rarer ones too, still under the two-note rule and after the vocabulary.

## Statements about vital functions

`text/vital_functions.py` lists subjects and what is harmless to say about them, not emergencies. Any other statement needs its words and bigrams trained. Of 78 model-written emergencies, this check or another catches all but
`AVPU: P` and `neck swelling rapidly`, and none of 50 harmless remarks is doubted. The lists were extended after reading both sets, so that is no validation.

**Wrong guess:** that a trained bigram suffices. `no airway compromise` trains every term of `no airway`, so a statement that ends in a denied function always withholds a mild label.

To test real prose, NEISS's dispositions were relabelled as acuities 2 and 3. The first lists doubled its abstentions, from 1.6% to 3.0% (`blue bead`, `air mattress`, `closing curtains`, drug names).
After changes made on every second test note, that half had 1.7%, mostly for rare emergency terms.

## Line breaks

A break is a wrap if the line is visibly incomplete, or if it is full at the note's width. Short lines are as often a list, and joining those would extend a denial, so they stay apart.
Of 800 notes of each generator and of NEISS, at most 0.6% read differently when wrapped at 60 or 72 characters, and 2 to 13% at 20 to 40. The difference is a full stop.

## Regressions of the first version

A second tester found that several of these rules guessed in the unsafe direction. Where a denial's reach or a text's visibility is uncertain, the finding now stays: see
[denials](bugs/denial-reaches-next-findings.md), [HTML](bugs/visible-html-is-dropped.md), [routine remarks](bugs/routine-remarks-abstain.md) and [critical input](bugs/critical-input-gets-mild-label.md).
The figures in this file were measured before those fixes.

## Results

Simulator, one run each, on seeds that chose nothing. Percent of the test notes; an abstention counts as wrong. Revision 1 has the new abstentions too. The NEISS diagnosis and short rows compare with the code before this change.

| Model, notes, rounds | Accuracy: revision 1, 2 | Abstentions: revision 1, 2 |
|---|---|---|
| `builtin`, first generator, 100 clinics, 20 | 81.4, 83.6 | 0.15, 0.12 |
| Second generator, 100 clinics | 91.6, 91.9 | 0.28, 0.06 |
| First generator, 8 clinics | 68.0, 69.2 | 2.5, 1.3 |
| Second generator, 8 clinics | 82.4, 83.3 | 0.5, 0.4 |
| NEISS diagnosis | 50.5 before this change, 50.9 | 0.78 before this change, 0.82 |
| NEISS disposition | 87.3, 87.2 | 0.81, 0.80 |
| Short rows of six clinics: text | 51.5 before this change, 49.8 | 1.5 before this change, 3.5 |
| The same with columns | 61.3 before this change, 60.1 | 1.4 before this change, 3.0 |
| `neural`, both generators' `conflict`, 24 clinics, 12 | 69.0, 71.1; 79.5, 81.1 | 0.75, 0.37; 0.99, 0.33 |
| `transformer` with one trained layer, first generator, 12 clinics, 12 | 66.7, 68.4 | 0.57, 0.95 |
| The same, NEISS diagnosis, 25 hospitals | 53.8, 53.9 | 0.65, 0.69 |

**Costs.**

- A small network of short complaints abstains more, on those that no clinic has twice: `short of breath`, `racing heart`, `passed out`. They got the label of the prior. With shorter lists, another seed lost 0.2 points.
- A note with five vital signs takes 380 microseconds in a batch instead of 66, two thirds of it in the reader, and a single prediction 3.0 ms instead of 1.1 (CPU time, on a loaded machine).
- After 3.3-fold growth, 12 clinics were 1.6 points below a new network (six seeds; 0.3 before, five seeds), because the new one had gained more. Weaker priors gained nothing. Revision 2 therefore refits the gate at threefold growth instead of fourfold, which left 0.6.
  That reroutes a growing network's notes sooner, and growth just below threefold was not measured.

## The transformer's personal fit

Log loss and mean probability on the test notes of eight NEISS hospitals, at 50% accuracy, and of 13 others, at 55%:

| Fit | Eight | 13 others |
|---|---|---|
| None | 1.490, 57% | 1.327, 62% |
| Before | 1.547, 63% | 1.318, 64% |
| Without the factor on the cohort expert | 1.444, 58% | 1.297, 62% |
| With a scale of the logits that is fitted and then discarded | 1.494, 59% | 1.301, 61% |
| **With a temperature that removes the amplification** | 1.480, 56% | 1.302, 61% |

The factor is the cause, but it corrects a clinic in the wrong cohort, and was kept. The discarded scale left nothing to fit on separable notes, and lost a denial. The temperature changes no label.

## Private networks and custom models

Neither has term frequencies. A private network already withheld a mild label beside every emergency term, which 0.5 to 4.2% of the generators' notes have; the statements above add 0.9 to 3.6%.
Doing so for every critical vital sign would refuse up to 16%, so only values beyond the outermost threshold count. Text of only everyday words is refused: 71% of BANKING77, and at most 0.3% of the generators' notes.
A filter of trained words would need its own privacy budget. A custom model declares nothing about what it has trained, and the blanket rules would cost it the rates above, so it gets only the layout rules.

## Further attempts at the open bugs

Simulated networks of both generators, of short rows and of NEISS, one each.

| Bug | Attempt | Result |
|---|---|---|
| Unrelated text gets an acuity | A single clause with two thirds of untrained everyday words gets no mild label. | **Kept** from revision 3. Of eight model-written phrases such as `stock market fever`, 12 of 32 answers remain instead of 16. No network's abstentions rose by 0.1 points. For urgent labels too, 9 remain, but `hanging at the mall` has the same form. |
| A private network answers untrained findings | Withhold a mild label beside a clinical word that the clinic's own notes lack, which needs no privacy budget. | 10 to 14% of the ordinary notes have one. |
| Wrapped notes read differently | Take full lines of 18 characters as wrapped, as those of 58 are. | At 30 characters, under 1% differ instead of 3 to 13%. But the two generators' clauses, one on each line, are then joined in 42% and 77% of the notes instead of 3% and 11%, which extends denials. |
| Six clinics with short complaints abstain on over 1% | List what they abstain on, for three seeds: 1.7 to 1.9% after 20 rounds. | Nearly all are emergencies or vital functions that at most four of the training notes have, such as `agonal breathing`, `CVA` and `found down`. To answer them would gain 0.7 to 1.0 points, with the mild label of the prior. |
