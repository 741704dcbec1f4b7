# The quality misses

**Problem.** On one seed (102), fine-tuned FedAvg was 1.1 to 1.3 points ahead in three scenarios, pauses cost 0.8, FedMoE-DA was
under 5 points behind without conflict, and 320 rounds cost 1.5. That seed had also chosen a matching threshold, so the reported
seeds are now 103 to 105.

Everything here is measured in the simulator. Settings were chosen on seeds 0 to 21 of the first generator and on 2,000 of BANKING77's
training queries. Figures are points of accuracy against the previous defaults; for a mean of four runs, under 0.2 is noise.

## Which misses were real

With the previous defaults on three seeds, FedAvg led by 0.7 on `skew` and `hot-rare`, and by 1.9 on `iid`. Pauses cost 0.02 on average over
22 tuning seeds (`conflict`, 100 clinics), with single seeds from -1.1 to +1.6. The long-run decline was real: 1.3 over six tuning runs.

FedAvg's lead has no single cause. Giving the product one of its advantages gained (200 clinics, four scenarios): all experts in every
round 0.27; every clinic in the shared sample 0.27; contributions from one note 0.17 (0.6 on `iid`); 4% instead of 10% held out 0.15.
The first two cost bytes and the third privacy, so only the last was taken.

## A hidden oscillation

Wrong guess: that fresh experts could only help. Refreshing every expert in every round *cost* 3.7 to 7.3 points on `iid`. The size matched
"No label order", a second wrong guess: the order was detected in all 160 ten-round runs. The cosine of successive shared steps was -0.9 to -1.0.
A small clinic has even a common term only a few times, so the rare-term scale enlarged common terms too, and only the staleness of the
experts damped the overshoot.

| With fresh experts, `iid`, three seeds | Against stale experts |
|---|---|
| Previous defaults | -6.1 |
| Shared momentum 0.5 | -0.8 |
| Half the general expert's delta | -0.4 |
| **Presence count 2 instead of 5** | **0.0** |

## Each change by itself

| Change | 200 clinics, 4 runs | 24 clinics and BANKING77, 15 runs |
|---|---|---|
| **Presence count 2** | +0.05 (8 runs) | -0.06 |
| **Shared deltas weighted by the square root of the count** | +0.11 | +0.06 |
| **General expert's prior 0.5 instead of 3** (0.2 was chosen) | +0.05 | +0.32 |
| **5% held out and 2% for validation, instead of 10% and 4%** | | +0.32 |
| The general expert trains on held-out notes | -0.01 | +0.10 |
| Only routed priors may be strengthened | +0.05 (8 runs) | +0.16 |
| Proximal frequency floor 0.001; 0.01 | -0.10; +0.08 | +0.13 (0.01) |
| Shared prior 0.5 (0.4 on the right) | +0.14 | -0.32 |
| Routed prior 0.15; 2 | +0.02; -0.39 | -0.33 (0.25) |
| Routed prior proportional to term frequency | -0.03 | |
| Routed proximal factor 2; 12 | -0.26; -0.38 | |
| General expert's proximal term x 4 | -0.07 | |
| The bias's proximal term / 5 | -0.01 | |
| Shared momentum 0.5; 0.85 | +0.11; -0.36 | |
| Shared step decays after round 12 | -0.05 | |
| Shared counts capped at twice the median | +0.06 | |
| Expert counts: square root; capped at twice the median; at the median | -0.09; -0.13; -0.32 | |
| Target overconfidence 0.5 | -0.03 | |
| Label order up to 0.999 | -0.13 | |

On top of a candidate set, two solver iterations cost 0.5, and selecting experts by the cube of their note count about 0.5.

Wrong guess: combine everything that gains at 200 clinics. That set gained 0.56 there, but lost 1.4 on BANKING77 and up to 2.7 on 24 clinics, and
declined by 2.7 over 320 rounds. Without its shared and routed priors and its lower momentum it gained everywhere. Leaving single changes out then showed that
the frequency floor and the routed-only adaptation added 0.1 or less at 200 clinics, so the four bold changes remain. A general prior of 0.15
instead of 0.5 gained 0.4 at round 320.

## Result on the reported seeds

| New minus previous defaults | First generator | Second generator |
|---|---|---|
| 200 clinics, round 40, 15 runs | +0.44 (+0.1 to +0.8) | +0.20 (-0.2 to +0.4) |
| 60 clinics, round 320, `skew` | +1.2 | +1.1 |
| 60 clinics, round 320, `conflict` | +1.0 | -0.5 |

BANKING77 lost 0.3. Two percent more notes train; in three interleaved pairs of runs, CPU per round was 0.94 to 1.03 times the previous.
Server bytes are equal, and peer bytes 0.3% higher. With half as many held-out notes, more small lineages are below the 20 notes that confirmation needs.

Wrong guess: that the long-run decline was gone. A near-final candidate lost 0.1 over six tuning runs, but the reported seeds lose 0.5 to 2.0. Confirmation
is not the cause: without it the curves agree within 0.1. The three worst runs have the most moves (470 to 926, against 224 to 282), so the next idea
is hysteresis in a clinic's group assignment.

## Baselines

Both federated baselines use the product's model, so the new defaults changed them, and they were tuned again.

- **FedAvg** lost 2.9 points on a `conflict` tuning run, because of the weaker general prior. Of 13 settings, seven of which were run on only some tuning sets, the one chosen has fixed priors. It turned out 0.4 worse than
  adaptive priors on the second generator, so the benchmark runs both and takes the better on each data set.
- **FedMoE-DA** had been tuned too little. A routed prior of 100 instead of 10 and half the proximal term gain it 0.7 on the first generator and 1.0 on the
  second, which widens that miss. It does best with its experts nearly removed. On the second generator the pooled MoE is at most 2 points above it without
  conflict, so no federation of this model can lead by 5.

Without clipping of expert deltas, 5% of clinics sending 100-fold updates drive values past the codec's limit of 1e12 on all three seeds. That run has
no score and was removed from the benchmark.

# The second tuning

**Problem.** On 1,000 short, noisy rows the model was 2.3 points behind pooled regression, lost up to 3.9 points with more rounds, and had a calibration error of up
to 0.34. On `iid` it was 1.4 behind FedAvg. Everything here is measured in the simulator, on seeds 0 to 6 of all three generators and a fifth of BANKING77's training
queries. The second generator is therefore no longer independent of the settings. Most figures are single runs, so differences under 0.3 are noise.

## Large networks

| Each change by itself; 60 clinics, round 24 | First generator, `iid` | Second, `skew` |
|---|---|---|
| None | 75.5 | 87.7 |
| Prior variance follows the weight: shared layer and general expert | 75.7 | 88.4 |
| A routed expert's follows the general expert's weight | 77.0 | 88.4 |
| A routed expert's follows its own weight | 75.9 | 87.7 |
| **All three** | 77.4 | 88.9 |
| **Steps x 0.7 with half the proximal term** | 76.3 | 87.6 |
| All of these, **with squared weights** | 78.2 | 89.4 |
| No bigrams (kept for real text) | 76.5 | 88.8 |
| Five solver iterations | 75.6 | 87.8 |

| 200 clinics, round 40; points against the settings of the moment | First generator, `iid` | Second, `conflict` |
|---|---|---|
| All 64 experts in every round (too many bytes) | +0.8 | +0.6 |
| **Every clinic in the shared sample, and 2 to 3% held out instead of 5%** | +0.3 to +0.4 | +0.6 |
| **Steps anneal to 30%** | +0.2 | +0.4 |
| Contributions from three notes instead of five (rejected for privacy) | -0.2 and +0.2 | +0.2 |
| **Experts take turns, with counts scaled for skipped rounds** | +0.1 | |
| Proximal term x 2; x 0.4 | 0.0; -0.9 | 0.0; -0.1 |
| Shared momentum 0.85 | -0.2 | |
| Stronger relevance | 0.0 | -0.1 |
| Priors allowed 3 times weaker | 0.0 | |
| **Personal shifts of single topics** | 0.0 | +0.7 |

On 24 clinics under conflict, where groups are rarely found, the shifts gain 2.2 points on the second generator and 5.5 on the first.

Wrong guesses:

- *With ordered labels, one direction is enough.* It makes the solver four times smaller and gains 0.4 on the first generator, but costs 0.9 on the second. A variance of
  0.08 for the other directions costs 3.0 on the first. The variance now comes from a correspondence analysis of the labels, and the small solver runs only if it is under 0.003.
  The old estimate, from the weights, found no order at all in short rows.
- *Large clinics are underweighted in routed experts, because they train few of theirs in a round.* They are, but correcting it gains 0.1.

## Short, noisy rows

| Change, in order | Text | With columns | Calibration error, worst seed |
|---|---|---|---|
| Release 0.1 | 51.3 | 56.1 | 0.34 |
| Relevance, quantile terms, 20% validation notes for 16 rounds | 51.5 | 59.0 | 0.19 |
| A noise margin for the few validation notes that remain; offsets need 4 nats instead of 1 | 51.9 | 59.0 | 0.09 |
| Variance for the other label directions under noise | 52.3 | 59.3 | 0.08 |
| Relevance fades under noise; routed experts average over more rounds | 52.6 | 59.4 | 0.07 |
| *The same on six seeds* | 53.0 | 60.2 | 0.06 |
| Routed priors up to 11 times stronger under noise | 53.5 | 60.6 | 0.05 |
| *Seven seeds:* a small network starts with strong priors; annealing | 53.7 | 61.2 | 0.07 |
| Pooled regression, tuned on the test rows (five and four seeds) | 53.0 | 60.0 | |

Wrong guess: that TF-IDF's length normalisation was the regression's advantage. Pooled fits of the model's own terms gained 0 to 0.5 from it.

On the 207 labelled visits of the MIMIC-IV-ED demo (4 clinics, two five-fold splits; standard error 3.4 points), the model has 59.7% against the tuned regression's 59.9% on
complaints alone, and 58.0% against 59.7% with vital signs. Its under-triage is 21.9% against 22.0%, and 29.0% against 30.6%. With vital signs, round 4 was 2.2 points better than round 40.

## Unordered labels

Wrong guess: that one early BANKING77 run of 30 clinics covered real text. The finished settings scored 83.9% on a reported seed, against 88.0% before. On the tuning split with 100 clinics,
round 8, from 84.5%: no relevance 85.5; the gate's old label weight 85.9; no routed experts 87.4. With 77 labels a routed expert memorises which of them its few notes had. For unordered
labels, relevance is now off and the routed proximal term 8 times stronger, which gives 87.1% on the reported seeds. A proximal term 3 times weaker for all layers gained 0.6 more, but
raised the calibration error to 0.13. Accuracy still peaks near round 6, up to 0.8 higher: personal offsets exploit a clinic's label mix until the model fits its notes, and then turn off.

## A changed practice

A clinic's exports keep its old notes, which outnumber the new ones: ten rounds after a change it served 42.4% instead of 77.7%. Noting when each note arrived would be lost in a restart,
so the order of the rows stands for time, unless neighbouring labels show that the export is sorted. A chi-square scan over the last rows finds the change. At a threshold of
5 standard deviations it fired at none of 600 unchanged clinics and at 209 of 234 changed ones; at 4, at 6 and 218. The clinic then served 73.6%.

## The FedAvg baseline

It shares every change to the model. Momentum 0.5 without annealing beat 0.85 with it by 0.1 on `iid` and 0.6 under conflict. Wrong guess: that its fine-tuning had been tuned
enough. One Newton step cannot shift a topic by a level. With converged shifts it went from 82.9% to 87.2% under conflict on the second generator, part of which is the better gate,
and the product then adopted the shifts. No method can lead that by 5 points: the model reaches about 91% without any conflict. The benchmark reports both fine-tunings.

## CPU

A clinic of 341 notes takes 14.2 ms a round instead of 21.0 for selection, training, the shared update, personalisation and evaluation; training alone 6.2 instead of 11.2 (one run
each, first generator). The gains come from one gather for all routed experts and from the smaller solver.

# The third tuning, and the 20 MB runs

Everything is simulated unless it says "real". Tuning seeds are 0 to 11.

## The priors of small networks

Wrong guess: that short rows decline with more rounds because they overfit. They underfit. The sampling error of 200 validation notes drove the log prior scale to 3.6 on one seed,
which then fell by 3 points. Strong priors barely change the overconfidence, so nothing stopped the controller.

| Accuracy; 12 seeds, or 5 with shuffled labels | Text | Columns | Worst decline with columns | Half the labels shuffled | All shuffled |
|---|---|---|---|---|---|
| Before | 52.1 | 60.1 | 3.0 | 45.9 | 42.6 |
| Log scale at most 2 | 52.3 | 60.6 | 0.9 | 45.0 | 40.8 |
| Target overconfidence + 0.25 per unit above 1.5 | 52.2 | 60.6 | 1.0 | 45.3 | 42.1 |
| **The same with 0.15** | 52.2 | 60.5 | 1.0 | 45.8 | 42.3 |
| Pooled regression | 53.1 | 60.3 | | | |

It lowers under-triage with columns from 53.5 to 50.6, and raises the mean calibration error from 0.028 to 0.036. The reported seeds gained only 0.1 and 0.2, and their worst decline
rose from 1.4 to 1.9. On text alone (eight seeds): no abstention on emergency terms +0.5; no two-note rule on shared updates +0.6; contributions from two notes +0.3; no bigrams,
no personal parts or a constant target of 0.25, 0.0 to +0.1. The first three cost safety or privacy.

The 300-round runs showed a second fault: after round 16 the noise margin freezes a small network's prior scale, however its notes grow. Here they grow from a quarter over 100 rounds:

| | First `conflict`, 24 clinics | `skew`, 12 | `conflict`, 12 | Second `conflict`, 8 | 3,000 short rows: columns | Text |
|---|---|---|---|---|---|---|
| Before | 54.2 | 64.0 | 52.5 | 67.9 | 63.0 | 55.1 |
| **The scale falls with the squared note count, down to 1** | 58.9 | 68.0 | 58.4 | 72.8 | 62.9 | 53.7 |
| The same, down to e | 58.8 | 66.7 | 58.4 | 69.3 | 63.2 | 53.2 |
| Restart at 1.5-fold instead of fourfold growth | 61.3 | 66.8 | 58.9 | 75.0 | 62.5 | 53.9 |
| A new network on all notes | 62.7 | 70.0 | 61.0 | 74.6 | 62.3 | 54.3 |

The earlier restart is slightly better, but would also reroute the notes of large networks under their cohorts. The next idea is to restart early only while there are no splits.
Neither change applies to 200 clinics, whose log scale went from -1 to -2.3 under `conflict`.

## Attempts that were not taken

| A new complaint, first generator, ten rounds later | Seed 1 | Seed 2 |
|---|---|---|
| Defaults; after 16 rounds | 87.9; 89.1 | 91.6; 91.9 |
| Contributions from two notes; new word vectors twice as long | 87.9; 87.9 | 91.6; 91.6 |
| The reassigned expert is reset | 89.1 | 90.2 |
| A word is new at twofold growth instead of fivefold | 86.9 | 87.7 |
| Routed proximal factor 2 instead of 5 | 88.8 | 92.2 |
| Factor 1; 0.4, for the new experts only | 89.3; 89.5 | 92.7; 92.9 |
| Pooled and retrained | 91.8 | 92.6 |

Wrong guess: that the five-note minimum was the bottleneck. The loss is on the rarer complaint: "cough" is also a finding, and a quarter of its notes stay on old experts. Longer steps for new experts gain 1.5
of the 3.3 points that the reported seeds lack, and need each expert's age in the shared parts, which is a new format.

Against FedAvg on `iid` (seeds 1 and 2): a merge scale of up to 3 instead of 2, 0.0; routed proximal factor 2.5, -0.1; annealing to 60% instead of 30%, -0.1.

The neural model's loss of 3.2 points on `second/wordings` is the two-note rule on shared updates: 67.0 with it and 69.9 without (seeds 1 to 3 and 103 to 105, 50 clinics, 500 KB). It stays, for privacy.
Freezing on BANKING77 was not attempted again; two-note-rule.md has the earlier attempts.

## The 20 MB runs

A simulated round of 200 clinics costs about 90 CPU-s (scaled from 12 clinics), mostly in forward passes and deferred remainders. A wrapper that is not in the repository took it to 55 to 70 s. It batched the
forward passes over clinics, shared embeddings and initial weights between runs, and for seed 104 skipped the tails' lossless packing. Its logits equal the product's within 5e-6. Seed 105 ran later on c8c40e9, with seed 104's wrapper, and without BANKING77.
Seed 103, the real run and both `conflict` runs of seed 104 predate the shared initial codes; the others have them. The built-in tables were not rerun: `first/conflict` on seed 103 moved by 0.03 with the day's changes.
The three-seed means of the second generator's label faults and of the pauses combine seed 103 with the rounded mean of the other two.

| `first/conflict`, seed 103 | Round 10 | 20 | 40 |
|---|---|---|---|
| Real, 20 MB | 75.2 | 78.9 | 78.9 |
| Simulated, 20 MB | | 79.1 | 79.4 |
| 300 KB, five other dither seeds | 76.1-76.2 | 79.0-79.2 | 79.4-79.5 |
| 200 KB, model seeds 1 and 2 | 76.2, 75.8 | 79.3, 79.1 | 79.5, 79.1 |
| 200 KB; large clinics start with one part of their sample, and rotate it, as real ones do | 75.8 | 79.2 | 79.1 |

Wrong guess: that rounding noise explains the 0.56 points. It explains 0.1. The gate and the cohorts explain up to 0.4. The real run is still below every simulated one; its clinics shared a core five to one, with 3 s
between rounds, so they may have trained beside stale experts. A second real run with longer gaps would tell.

After 300 rounds with arriving notes, the neural model's `lowrank` run is 0.5 below `float32` before the change of the priors and 0.8 after it, on the same seed. The built-in model's pairs differ by +0.2 to +1.3, so that may be noise;
more seeds would tell. The PyTorch example scores 41 to 43% after 20 rounds on that seed, and 34 to 38% after 300.

## The full results as of 5e54c9a

Unless stated otherwise, figures are the built-in model's, from [the simulator](../docs/model.md#the-simulator) on AMD EPYC VMs. Such a run takes about two CPU-minutes.
Those marked current have integer coordinates and the masks' minimum of authors, at 57b61da7 or 09f71ba. The others are [as of 5e54c9a](../docs/performance.md#commits), before both.

Runs have 200 clinics and 40 rounds. Accuracy is the mean over clinics of the accuracy on each one's test notes, without
the clinics whose labels are corrupted. An abstention counts as wrong. Under-triage is the share of acuity 1 and 2 that got a less urgent label or none. It and the calibration error are [as in `peermoe evaluate`](../docs/cli.md#evaluate). Fifty further
clinics never train, and score the exported model. A cell is the mean over seeds 103 to 105, or over as many of them as its row says; short rows have four data sets
per seed. The settings were chosen on other seeds of the same generators.

| Data | Source |
|---|---|
| First generator | [`peermoe data generate`](../docs/data.md) |
| Second generator | `benchmarks/second_generator.py`, which shares no code or phrase with the first |
| Short, noisy rows | `benchmarks/short_rows.py`: 1,000 rows in 6 clinics, with two-word complaints, vital signs, age and arrival mode |
| New complaints | The notes of two complaints are withheld until round 40. The score is on their test notes. |
| Changed practice | After round 40, one large clinic adds a third to its notes, and in them rates every third complaint one level more urgent. |

| Baseline | What it is | Tuning |
|---|---|---|
| FedAvg | The same model, solver and two-note rule; every clinic sends every expert in float32, from as little as one note; server momentum | Momentum and annealing on a tuning seed. The best fine-tuning on the test notes: a local update or none, with or without personal offsets. |
| Pooled logistic regression | scikit-learn on word 1-2-grams, and standardised columns with hinges | Binary or TF-IDF features and up to six values of C; the best on the test notes |
| Without experts | The shared layer and the personal offsets | The defaults |

`python -m benchmarks.quality --suites product fedavg no-experts short faults hourly`; for the current rows, `python -m benchmarks.neural_quality first/SCENARIO builtin --seed SEED`

#### First generator

| % | skew | conflict | hot-rare | iid | garbage |
| --- | --- | --- | --- | --- | --- |
| **peermoe**, current | 83.1 | 80.6 | 79.4 | 81.8 | 82.7 |
| peermoe | 83.1 | 80.7 | 79.9 | 82.2 | 83.0 |
| Minus fine-tuned FedAvg | -0.51 | +8.83 | -0.33 | -0.68 | -0.62 |
| Minus FedAvg with peermoe's personal shifts too | -0.5 | +4.0 | -0.3 | -0.7 | -0.6 |
| Minus the same model without experts | +9.6 | +13.1 | +4.6 | +8.8 | +9.5 |
| Exported model, on unseen clinics | 82.5 | 64.6 | 80.4 | 81.9 | 82.3 |
| Under-triage | 14.1 | 16.2 | 16.1 | 14.6 | 13.9 |
| Calibration error | 0.011 | 0.011 | 0.024 | 0.018 | 0.011 |
| Abstentions | 0.10 | 0.10 | 0.06 | 0.07 | 0.09 |

#### Second generator

| % | skew | conflict | hot-rare | iid | garbage |
| --- | --- | --- | --- | --- | --- |
| **peermoe**, current | 91.7 | 89.7 | 91.6 | 92.0 | 91.7 |
| peermoe | 91.8 | 90.0 | 91.7 | 92.2 | 91.7 |
| Minus fine-tuned FedAvg | -0.25 | +5.16 | -0.13 | -0.16 | -0.35 |
| Minus FedAvg with peermoe's personal shifts too | -0.3 | +3.3 | -0.1 | -0.2 | -0.4 |
| Minus the same model without experts | +0.9 | +4.9 | +0.7 | +1.6 | +0.8 |
| Exported model, on unseen clinics | 92.5 | 77.0 | 92.0 | 92.6 | 92.4 |
| Under-triage | 10.7 | 12.2 | 11.0 | 10.2 | 10.7 |
| Calibration error | 0.027 | 0.030 | 0.027 | 0.024 | 0.027 |
| Abstentions | 0.18 | 0.18 | 0.13 | 0.17 | 0.18 |

#### Short, noisy rows

| %, 12 data sets | text | columns |
| --- | --- | --- |
| **peermoe** | 53.2 | 61.3 |
| The same model without experts | 53.0 | 60.8 |
| Pooled logistic regression | 54.1 | 61.0 |
| Under-triage | 71.7 | 49.2 |
| Under-triage of pooled logistic regression | 74.5 | 48.2 |
| Calibration error | 0.050 | 0.038 |
| Abstentions | 1.3 | 1.3 |
| Best earlier round minus round 40 | 0.5 | 0.3 |

#### Faulty clinics and late notes

| Points | first generator | second generator |
| --- | --- | --- |
| 5% with random labels | -0.3 | -0.3 |
| 5% with reversed labels | -0.1 | -0.3 |
| 5% with constant labels | -0.3 | -0.2 |
| 5% paused | +0.1 | -0.1 |
| 5% paused, under `conflict` | +0.2 | +0.1 |
| Notes arrive over 30 rounds | -0.5 | -0.2 |

Small networks lose more from late notes. With 6 to 24 clinics that start with a quarter of them, accuracy ends between 3.8 points below and 0.6 above a network that had all
from the start (six runs on tuning seeds). The gate is refitted only after fourfold growth.

#### Changes after round 40

| % | first generator | second generator |
| --- | --- | --- |
| New complaints: before their notes arrive | 30.9 | 16.3 |
| Ten rounds later | 87.6 | 91.6 |
| The same model, pooled and retrained | 93.9 | 93.0 |
| Pooled logistic regression | 70.9 | 87.6 |
| Changed practice: the clinic, on its old practice | 75.8 | 93.3 |
| On its new practice, before the notes arrive | 57.9 | 66.6 |
| Ten rounds later | 72.4 | 77.7 |
| Change at the other clinics | +0.1 | +0.0 |

#### Misspelt notes

A tenth of the words are misspelt or run together: `python -m benchmarks.misspelling DATA --clinics N --seed SEED`. Accuracy is over all test notes. The closed vocabulary
includes spelling correction.

| Data | Clinics | Seeds | Closed vocabulary | None |
|---|---|---|---|---|
| `first` | 200 | 2 | 79.6 | 71.8 |
| `second` | 200 | 1 | 88.7 | 84.7 |
| `short` | 6 | 3 | 52.9 | 53.4 |

#### A real cluster

The neural model at 20 MB, on the first generator's `conflict` with seed 103, scored 78.9 in 200 clinic processes on five 8-core VMs with [emulated links](../docs/multi-machine.md), and 79.4 in the simulator.
A real clinic with many notes starts with [a part of them](../docs/neural.md#the-encoder), so the network fits another gate. With that sampling added, the simulator scores 79.1 with 200 KB experts.

```sh
python -m benchmarks.speed run full-size --clinics 200 --gap 3 --bundle build/run --hosts server,host1,host2,host3,host4,host5
# On every host, with a copy of the bundle. The server writes score.json after about ten minutes; then stop the others.
python -m benchmarks.quality.host first conflict 103 --bundle build/run --host HOST --state /srv/state
```
