# The training's tail, and the transformer's optimiser

**Problem.** At 1,000 clinics ([8b51e38a](round-at-scale.md)), the median clinic had trained after 1.07 s, 90% after 1.8 s and the last after 4.6 s. Every clinic waits for the last author.

## Why the slow ones were slow

A least-squares fit of the logarithm of that run's training times, over the 17,095 rounds of unpaused clinics with six experts. Factors are relative to the median.

| Cause | 90% | 99% | Mean of the slowest 0.2% |
|---|---|---|---|
| The work: 16 to 64 notes of 40 to 210 characters | 1.3 | 1.4 | 1.2 |
| The machine, which lost up to 58% of its time to the hypervisor | 1.2 | 1.6 | 1.65 |
| The rest | 1.4 | 2.2 | 2.2 |

The rest recurs at a clinic (a correlation of 0.63) and among a machine's clinics in one round (0.36). Several of those clinics are hospitals that hold others' uploads on the same core.
**Wrong guesses:** that large clinics, long notes, new notes or a recent pause made the tail. Only 2% of the slowest had just woken, and the cores were idle in the second before a round opened.
So the tail multiplies everybody's work, and no limit on the largest clinics removes it.

## Options

CPU times are of two large hospitals on a busy core with bfloat16. Accuracy is of 256 simulated clinics with 82,000 NEISS notes, in round 8, on 10,240 further training notes, without routed experts or personal parts. One run each.

| The general expert | CPU-s; with the other experts | Accuracy | Loss |
|---|---|---|---|
| **Up to four steps of 16 notes** | 0.40; 0.67 | 52.5 | 1.372 |
| One step of 20 notes | | 50.7 | 1.415 |
| The same, with up to 2.6 times the learning rate | | 13.3 | 2.571 |
| Up to four steps of 5 notes | 0.23; 0.43 | 52.5 | 1.371 |
| The same, with 1.55 times the learning rate | | 53.8 | 1.362 |
| That, without Adam's momentum (below) | | 53.2 | 1.377 |

**Wrong guess:** that only the number of local steps matters, because the merge averages the noise. The last row shipped for networks of 200 clinics or more (68fdcea3), on the evidence of round 8, where the weights still oscillate.
Annealed runs showed its cost:

| | Batches of 16 | Of 5 | Of 5, at 1.18 times the learning rate |
|---|---|---|---|
| The same 256 clinics after 14 annealed rounds: accuracy; macro-F1; loss | 55.4; 50.7; 1.277 | 54.7; 46.9; 1.302 | 54.7; 47.7; 1.301 |
| 1,000 real clinics in round 27 (8b51e38a and c87b48f7, with other changes) | 59.2 | 58.8 | |

The rare labels lose most. A likely cause, not tested: each step is divided by its own batch's gradient, which weakens a label that few batches contain.

**Decision.** Batches keep 16 notes, and the smaller ones were reverted: an hourly round does not need 0.24 CPU-s at that price. **The tail is therefore not bounded.**

With batches of 5, padding to multiples of 8 or 16 tokens, so that batches share oneDNN's kernels, took 0.41 and 0.44 s. Not built: a deadline between batches. Only that would bound a slow machine, but the weights would
depend on the load, and a fleet of slow machines would learn like the second row.

**What stands in the way.** A step costs about 0.03 s before its first note: kernel compilation, Hugging Face's modules and 50 small tensors. A clinic takes eight, which are a third of its 0.67 s. One pass for all four routed experts would save
about 0.1 s (calculated), after the general expert's upload has begun.

## The optimiser

After 40 rounds the encoder's loss was 1.14 on its training notes and 1.25 on others, so it seemed to lack steps more than regularisation. 75 hospitals, 16 annealed rounds, 8,000 further training notes:

| | Accuracy | Loss |
|---|---|---|
| A new Adam in each round | 53.7 | 1.288 |
| **Without its momentum,** which gives the first of four batches seven times the weight of the last | 54.0 | 1.282 |
| And with second moments that persist across rounds | 53.7 | 1.292 |
| And with orthogonalised steps; at 1.8 times the coordinates' rate | 53.5; 53.9 | 1.292; 1.285 |

**Wrong guess:** that the second row's gain would last. After 40 rounds, two seeds scored 56.2 on the test notes, where one had scored 56.3, and an AUROC of 85.2 instead of 85.35. The differences are noise. The change stays, because test notes choose no setting.

In 40 rounds, 1.6 times the coordinates' rate with an earlier annealing lost 0.3 points. On the stored logits, no other share of the two models and no other personal prior gained 0.002 in loss.
A personal fit on all notes gained 0.2 points, at the largest hospitals only, for up to five times the encoding between rounds.

**The label swap.** [The earlier entry](transformer-cohorts.md) blamed the seven misplaced hospitals. On one run's stored features, the true cohorts scored 57.6, the matcher's 57.7 and one model 57.1: the personal factor already
corrects a wrong cohort. Training the cohort's head through that factor gained nothing. With hospitals weighted equally, as the test notes nearly are, the gain is 1.4 instead of 0.6. On the test notes it was 0.8.

**BANKING77** scored 92.6, and 94.6 with only the general expert. The matcher splits the cohort expert by the clinics' label mixes. On a 20-round run's stored features and the test notes, 92.3 became 94.6 without the personal factor,
and 94.4 with a tenth of the bias's precision. So the factor, which sharpens logits that already fit the training notes, takes the place of the clinic's label prior. **Next:** fit the bias first, and check that on NEISS and on notes split from BANKING77's training set.

**The dispositions.** The built-in model's share of 0.35 costs about 0.2 points of AUROC against its least share, and gains about 0.1 in accuracy. It also keeps the encoder from outvoting a negation, so its prior stays.

## A budget in 0.6.0

[The kernels](transformer-kernels.md) cut everybody's work to 40% on AVX2. The remaining tail gets the deadline between batches that was not built above.

| The budget | Verdict |
|---|---|
| A constant | A slow fleet, or many clinics on one machine, would always train less. |
| A multiple of the clinic's own earlier times | It misses the slowness that recurs at a clinic, which is most of it. |
| **1.25 times the median clinic's time in the last round, and at least 0.75 s** | Chosen. The coordinator already measured it. The median clinic never exceeds it, so the budget cannot shrink itself. |

The general expert is a little over half of that time, so a clinic omits batches only if it is about twice as slow as the median. A contribution keeps its weight and at least `min_note_count` notes.
The routed experts can shrink only from eight notes to five, so their tail is shortened but not bounded. The weights now depend on the load. Neither the gain nor the cost in accuracy was measured at 1,000 clinics.
`neural` has no budget: its training is one solve and nine short steps, none of which can be omitted.
