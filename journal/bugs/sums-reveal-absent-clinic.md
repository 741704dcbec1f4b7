# The difference of two sums revealed the update of an absent clinic

Found by a model reviewer. After a rollback and a round without one clinic, as the runbook prescribes, a reader of the ledger subtracted the two steps and had that clinic's masked update:
two independent estimates had a cosine of 0.994. The built-in trainer is almost deterministic, so the other authors' updates cancelled.

**First idea: noise only on restored weights.** It would cost nothing in ordinary rounds. But the rollback is not the cause. In the simulator, two consecutive rounds reveal almost as much, and so does the second round
after a rollback. The table has the cosine of the estimate with the true update, for the built-in model after six rounds, with seed 1.

| | 6 `iid` clinics | 16 `skew` | 15 NEISS hospitals |
|---|---|---|---|
| One sum alone | 0.34 | 0.15 | 0.10 |
| No noise: after a rollback; consecutive rounds | 1.00; 0.94 | 0.68; 0.69 | 0.93; 0.73 |
| Noise of deviation 1 after a rollback only: its first round; its second | 0.34; 0.89 | 0.14; 0.66 | 0.17; 0.77 |
| Deviation 0.3 in every round: after a rollback; consecutive | 0.67; 0.68 | 0.32; 0.31 | 0.37; 0.39 |
| Deviation 0.6 in every round | 0.40; 0.41 | 0.22; 0.23 | 0.21; 0.21 |

**Fix.** In every round, a clinic multiplies each coordinate of a masked update by a secret factor that is uniform from 0 to 2 (deviation 0.58). A factor, unlike added noise, keeps the untrained terms at zero,
and is large where the update is. The synthetic trainer reads no notes and gets none, so the checker can still recompute its deltas. On the reviewer's cluster, the cosine fell to 0.38.

**Cost.** None that one run each can show:

| Accuracy, simulated | Before | After |
|---|---|---|
| `builtin`, 75 NEISS hospitals, 40 rounds | 51.92 | 51.91 |
| `transformer`, 20 NEISS hospitals, 30 rounds | 54.38 | 54.48 |
| `builtin`, 200 synthetic clinics, seed 103: `skew`; `conflict`; `hot-rare` | 81.14; 78.53; 69.22 | 81.15; 78.48; 69.28 |

An update's norm grows by 15% (calculated). The cost for a custom model was not measured.

**What remains.** The factors average out, so many rounds with a clinic and many without it still show its mean update. Any training that depends on a clinic's notes has that, and only differential privacy bounds it.
The shared parts' counts and statistics get no factors, so two rounds still show an absent clinic's term frequencies.
The first fix omitted the shared weights too, and a second tester recovered their update at a cosine of 0.95 to 0.97. With factors it is 0.32.
Those changed the built-in model's accuracy from 52.15 to 52.13 on NEISS, from 81.91 to 81.67 on `skew` and from 80.54 to 80.46 on `conflict`, in one run each on a later commit.

**Tests.** `tests/privacy/test_sum_difference.py`. The test that compares the simulator with a cluster now gives both the same factors, and keeps its tolerance.
