# Why 30 clinics score less than with 0.2.2

**Problem.** On real clusters, 30 clinics scored 3 points less in round 10 than with 033d81e. The simulator shows 2.2 of them, and 2.1 remain in round 30.

**Decision.** The defaults stay, and `routed_experts_per_round` is an option. The two causes are the rules that hide updates and bound a faulty clinic, and no change that
kept them and the round's bytes recovered over half a point for good.

The simulator with `builtin`, the first generator's synthetic `skew` notes, 5% paused, the mean of seeds 0 to 2. Differences under 0.3 are noise. A model ran the experiments.

| Cause | Round 10 | Round 30 |
|---|---|---|
| 033d81e | 70.7 | 72.1 |
| Now | 68.5 | 70.0 |
| Without the [three authors](few-authors.md) and the batch's ratio of norms: 56 experts merge in a round, not 31 | 69.3 | 71.5 |
| Without the ratio alone | 68.7 | |
| Without the [influence limit](faulty-clinic.md) | 69.4 | 70.8 |
| Without all three | 70.5 | |

| Remedy | Round 10 | Round 30 | Contributions of a clinic; 5.8 now |
|---|---|---|---|
| **15 routed experts a round, not 7** | 69.2 | 71.3 | 9.8 |
| 11 | 69.1 | 71.0 | 8.1 |
| Raise the other coefficients until the limited step has its length again | 69.3 | 70.1 | |
| Routed steps 1.4 times as long | 69.0 | 70.5 | |
| Both | 69.4 | 70.6 | |
| Select no expert for which the other clinics have under 30 notes | 69.1 | 70.1 | 5.9 |
| That with 15, and select rare experts from three notes, with two borrowed ones | 68.4 | 70.4 | 6.1 |
| Contributions of two notes, which would weaken privacy | 68.7 | 70.8 | 6.6 |
| A term for the note's route in the shared layer and the general expert | 68.6 | 70.1 | |

"Both" gained 0.5 in round 10 with 60 and with 200 clinics, but only 0.3 and nothing in the end, and lost 0.1 with 8. It would change the merges of every model, so it was not adopted.

**Wrong guess:** that the influence limit was the lasting cause, as on `iid` with 200 clinics. It mostly slows the first rounds. What lasts is that half of the experts lack authors in a round, so
only more selections help.
