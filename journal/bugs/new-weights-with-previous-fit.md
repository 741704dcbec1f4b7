# New weights met the previous personal fit

This first fix was replaced by [the served bundle](../served-bundle.md), which takes the last option below.

**Found by.** A tester (a model).

**Symptom.** After missed rounds, and during ordinary ones, answers with equal versions differed by up to 0.5 in a probability, for up to 0.8 s.

**Cause.** A version is served on arrival, and the trainer refits only at the round's close or on a poll.

**Fix.** A prediction takes all served versions at once, and compares their digests with those of the last fit. If they differ, a copy of the trainer is fitted to exactly those versions, on its own thread.
Waiting requests share the next fit, so arriving versions cannot starve them. The prediction process gets the fit with its digests, and passes requests to the clinic while they are outdated. `export --personal` uses the same pair.

**Cost.** The first prediction after each new version waits for a fit. One run each, with five clinics on three shared cores, back-to-back rounds and one client that sends single notes for 15 s:

| Built-in model | Largest difference at equal versions | p50, p90, p99 in ms | Rounds |
|---|---|---|---|
| 0.2.0 | 0.24, and 0.50 after missed rounds | 6, 13, 23 | 34 |
| With the fix | 0 | 8, 26, 55 | 29 |

The neural model had no difference either, and 10, 26 and 97 ms. After missed rounds, a request of 30 notes took up to about 1.3 s. No request was refused.

**Open for custom models, including PyTorch.** A prototype gave `TorchTrainer` a `copy_trainer` with a third instance of the module, so that it used the fix above. One run each of `examples/torch_moe.py`, with five clinics on three shared cores, 2,400 notes at the queried clinic, a round interval of 20 s, and one client for 60 s:

| PyTorch example | Requests | Refused | Slowest | Largest difference at equal versions |
|---|---|---|---|---|
| Unchanged | 485 | 0 | 39 ms | 0.33 |
| Prototype | 88 | 6 | 10 s, the timeout | 0, but only one set of versions was compared |

A PyTorch fit is 8 passes of gradient steps. The client waited for 60 s in all and got only 503s in that time, which is worse than the bug, so the prototype was dropped. The options that remain:

| Option | Why not |
|---|---|
| Fit a copy concurrently | A custom trainer's methods run one at a time. For PyTorch, see the prototype. |
| Wait for the trainer, or answer 503 | It breaks the promise that a prediction never waits for training, for as long as a training job lasts. |
| Answer with the versions of the last fit | They would be below those that `/v1/experts` has reported. If that lagged too, a hung trainer would stop all new versions. |

**Cost with more notes.** A tester (a model) ran `neural` with 3,600 notes at the clinic, five clinics on three cores and a round every 6 s. In two runs the p99 was 282 and 378 ms, and the maximum 1.6 and 1.1 s. 0.2.0 had a p99 of 46 and 35 ms. The fix stays, because the faster answers were wrong.
