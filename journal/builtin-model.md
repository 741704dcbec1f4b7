# The built-in model and its optimiser

**Problem.** The model must equal pooled logistic regression after 40 rounds, on text from unknown sources, with one set of
defaults and about 25 ms of CPU per clinic and round. The preliminary study's embedding with MLP experts reached 66% where
89% was possible, and needed learning rates.

**Choice of family.** Every layer is linear in hashed terms, so the loss is convex once the routes are fixed, and a line
search replaces the learning rate. The non-linearity comes from routing. An MLP was not built for the product, so that
comparison rests on the study alone. A general expert, which every note reads, lets round 1 and the smallest clinics contribute.
Large experts add a dense bilinear form, which is convex too.

**Path,** measured in the simulator on `skew` (200 clinics, seed 1, where tuned pooled logistic regression has 68.5%):

| Step | Accuracy |
|---|---|
| First version | 66.3 |
| Suppress effects that are not monotonic in the label order, with a learned basis | 68.5 |
| The same with a fixed polynomial basis | 70.7 |
| With routing by the true complaint (see [gate.md](gate.md)) | 76.4 |
| Ten times weaker priors (30 rounds) | 78.3 |
| Scale up the shared update of rare terms (30 rounds) | 79.3 |
| The real gate, and the safeguards below | 78.6 |
| A proximal term that grows more slowly; weaker for routed experts; fewer held-out notes | +0.5; +0.5; +0.3, each alone |

**Wrong guesses.**

- *Learning a variance for every label direction.* The estimate feeds on itself. On BANKING77, whose labels have no order, it
  collapsed and cost 5.7 points of the exported model. It is now one number, and zero unless the straight line beats every other direction.
- *More local work helps.* Eight iterations instead of four cost 1 to 3.6 points on 24 clinics: each clinic fits its own notes
  exactly. Three iterations equal four and are cheaper.
- *Scaling up rare terms in the experts too.* It diverged (57%), because the merge already scales by 2. In the shared layer a
  fixed factor diverged as well, with momentum 0.9 on 24 clinics. The factor is now 1 over the share of clinics that have the term.
- *One prior fits all data.* With noisier labels the best prior was 40 times stronger (54.3 against 51.1). The priors now follow
  overconfidence on validation notes. The first controller doubled them every round and aimed at exact calibration; the weights
  lag, so accuracy fell from 59% to 50% at round 12. It now moves by at most 22% a round and tolerates 25% overconfidence.
- *Feature dropout and IDF-shaped priors help on real text.* Dropout changed nothing (87.1), and the priors cost 3.5 points. Stems gained
  3.3, and stem bigrams with a faster shared step about 1 more.

**Personalisation.** Offsets are one Newton step, so their leave-one-out loss has a closed form, and every note can validate them.
A held-out tenth of a 50-note clinic could not.

**Ablations before [the last tuning](quality-tuning.md)** (200 clinics, 40 rounds, one seed, points of accuracy; differences under 0.7 are noise):

| Change | Scenario | Accuracy | Exported model | Peer bytes x |
| --- | --- | --- | --- | --- |
| No experts | conflict | -13.7 | -7.3 | 0.99 |
| No experts, no personalisation | conflict | -18.9 | -7.3 | 0.99 |
| No routed experts | conflict | -13.1 | -6.8 | 1.01 |
| No general expert | conflict | -0.3 | -0.6 | 1.00 |
| Frozen shared layer | conflict | -1.5 | -1.2 | 1.00 |
| No bigrams | conflict | +0.7 | +0.8 | 1.00 |
| No stems | conflict | -0.5 | -1.2 | 1.00 |
| Numbers read as words | conflict | -2.9 | -2.5 | 1.00 |
| No negation | conflict | -0.8 | -1.1 | 1.00 |
| No label order | conflict | -7.5 | -5.9 | 1.00 |
| Fixed priors | conflict | -0.9 | -0.3 | 1.00 |
| No shared momentum | conflict | -0.3 | +0.0 | 1.00 |
| No rare-term scaling | conflict | -0.4 | -0.7 | 1.00 |
| No personalisation | conflict | +0.0 | +0.0 | 1.00 |
| No personalisation, no splitting | conflict | -14.6 | -4.5 | 0.99 |
| 4 KiB experts | conflict | -2.0 | -1.7 | 0.42 |

Bigrams lose here, but stay on for real text: they gained 0.7 points on BANKING77 in tuning. Personalisation gains nothing once the
cohorts are right, and 4.7 points without splitting.

**Speed,** measured on one core of a shared AMD EPYC VM: 12 to 16 ms of CPU per clinic and round including the simulator's merges;
0.3 ms to predict one note and 44,000 notes/s in batches of 1,000. With 20 MB experts, training eight takes 1.0 s for 150 notes and
1.7 s for 5,000, and the process peaks at 694 MB with 24 experts loaded.

**Tuning data.** Seeds 0 to 3 of the first generator, two variants of it (noisy labels with filler sentences; three-word notes), and 2,000
of BANKING77's training queries as a validation set. Seed 101 then showed fine-tuned FedAvg 1.5 points ahead on `skew`, which prompted the
last row above. It was tuned on seed 1, and the reported seeds were 102 to 104. Seed 101 of the second generator and of BANKING77 had been scored
by then; neither influenced a setting.

[quality-tuning.md](quality-tuning.md) continues from here, with other defaults and reported seeds.

## Top-2 routing

`routed_expert_count` was removed with the other unused options, and then restored: a stored top-2 network would have predicted differently, and the
first release's own example sets it. A note now reads its second expert but trains only the first, which needs no second design matrix. With 24 clinics under
`conflict`, after 20 rounds on one seed, top-2 scores 70.2% and top-1 70.4%.

## The rules in 0.4.0

| Part | What it is | Merged by | Size with 5 labels |
|---|---|---|---|
| Shared parts | A linear layer over hashed terms, the gate, and the frequencies of terms | The coordinator, from masked sums over up to 256 sampled clinics | 271 KB |
| Expert 0, general | A linear layer that every note reads | All clinics, between peers | 61 KB |
| Experts 1 to 63, routed | The same; a note reads the one that the gate picks | Each expert's cohorts, between peers | 61 KB each |
| Personal offsets | One logit offset for the clinic and one for each expert | Never sent | 1 KB |
| Personal terms | A weight for each term that only one of the clinic's notes has, and for each term within a routed expert's notes; with ordered labels, up to `max_training_note_count` notes at the clinic and 10,000 in the network | Never sent | 262 KB |

The linear layers grow with the label count. `--expert-size`, from 4 KB to 256 MiB, sets the experts' number of hash buckets. Under `lowrank`
a round trains at most 8,192 combinations of the general expert's buckets and 4,096 of a routed one's, so a larger size gains nothing. For large experts with dense weights, use `--model neural`.

**Terms** are words, four-byte stems, bigrams of stems, and numbers. A number in the text is binned on three logarithmic scales
together with the word before it (`HR 120`), and once with the word after it (`3 days`). Negated words
are separate terms. Words are split at spaces and ASCII punctuation. A number in a structured column has one term for each of 11
network-wide quantiles between it and the median. For a vital sign, fixed clinical thresholds replace the quantiles in the abnormal
range, and all critical values share one more term. Quantiles are fitted once three clinics record the column, from those on the scale of the
median clinic. They are refitted when most clinics' medians leave their central 80%, which is checked in every fourth round.

**The gate** routes by topic. In the first round each clinic sums, for every word, a sketch of the *other* phrases of the notes that contain
it. Synonyms get similar vectors and boilerplate gets none. A note's vector is the sum of its words', and it goes to the nearest of 63
prototypes, which federated k-means refines for three more rounds. Until the gate exists, notes read only the general expert.

| When | The gate |
|---|---|
| Words that were rare become common: together 0.5% of the sampled notes | Gives each new topic the least used expert, two rounds later. Other notes keep their routes. A network created by the first 0.1.0 release does not do this. |
| The sampled clinics hold four times as many notes as when it was fitted | Is fitted again. |

1. **Select** the general expert and up to seven routed ones with at least five notes each. Experts take turns, and those of which this clinic
   holds a large share come up more often. An expert's example count is scaled up for the rounds that it skips.
2. **Train** the shared layer and the selected experts together, with three conjugate-gradient steps on at most 1,500 notes. There is no
   learning rate to tune. Steps shrink to 30% between rounds 16 and 36, and grow again for a new topic.
3. **Personalise** after the merges, and after a restart or a rollback. With ordered labels, the offsets can shift single topics by whole levels. They stay zero
   unless they explain the clinic's labels clearly better. If the [latest notes](../docs/data.md#visit-dates) are
   labelled differently from the earlier ones, the offsets and the matching follow those alone. **Without a date column, append new notes**.
   An export that is sorted by label or complaint is recognised and read as having no order.

With masks, an expert is trained only in a round in which [enough clinics select it](../docs/protocol.md#few-authors). Its other notes still train the shared layer,
the general expert and the personal parts. A clinic that must complete another's batch trains the expert on five notes, even if fewer are routed to it.
The rule costs up to 0.3 points with 200 clinics, and about one with 8 to 60.

Training regularises itself:

| Mechanism | How |
|---|---|
| Weight decay | Follows the model's overconfidence on validation notes, which train nothing. They are 2% of the notes; for the first 16 rounds a small network sets aside up to 20%. Afterwards, a strong decay weakens as notes arrive. |
| Relevance | A term with a large weight gets less decay, and one near zero more. This applies to ordered labels, and fades out when they are noisy. |
| Label order | If terms act monotonically on the label index, as they do for acuity, other effects are suppressed. **List ordered labels in their order** in `--labels`. |
| Broken labels | A clinic whose labels look random, reversed or constant reports 3% of its example counts. |
