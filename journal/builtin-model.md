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
