# A served model is one immutable bundle

**Problem.** Weights were served on arrival, and the personal parts were fitted afterwards. Testers, which are models, found six bugs from that and from
inferring whether a clinic has had notes:

| Bug | Now | Test |
|---|---|---|
| A custom model's new weights met the previous fit, with probabilities off by up to 0.33 | The previous bundle answers until the next one is fitted. | `tests/clinic/test_latest_channel.py` |
| The shipped models' first prediction after a version waited for a fit | The same. | The same |
| A PyTorch model that draws random numbers in evaluation waited for a training step | A dispatch mode gives the evaluation its own generator, with the same numbers. | `tests/model/pytorch/test_randomness.py` |
| A clinic adopted a release without a fit: after `invite --replace`, or after it had lost its notes and its disk (two bugs) | Only `train = false`, or the absence of a data directory, permits that. | `tests/clinic/test_lost_notes_approval.py` |
| After `revoke X` and `promote --clinic Y`, X's replacement served an unapproved fit | A revoked clinic's adoption is renumbered with the others. | `tests/coordinator/test_revoked_adoption.py` |

**Design.** `LocalModel` installs versions for the trainer and for relays. `LatestChannel` lists them, has the trainer fit them, and swaps one reference.
Predictions, expert reads, exports, the prediction process and the report `Served` all follow that reference. A fit records the digests of the weights that it has
read, so a version of any other expert is served without one. One file, `served/v1.bundle`, replaces the index of versions and the stored fit.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who fits | The trainer, between its jobs. A hung trainer therefore stops new versions, and is reported. | A concurrent copy: a custom trainer's methods run one at a time, and [PyTorch's predictions waited 10 s](bugs/new-weights-with-previous-fit.md). |
| What predicts | `copy_trainer()`, or a new trainer that imports the parts. | A new trainer always: PyTorch would create two modules for each fit. |
| Unavailable notes | Keep the bundle. | The old fit with new weights is the bug. The shared model changed 18 of 300 labels in an earlier test. Fitting on the last notes would keep training on notes that may have been deleted. |
| `latest` without notes and without a fit of the heads | The shared model. Its answer is right for its versions, and the next bundle improves it. | 503 unless `train = false`, as for a release: a new clinic could not predict before its first export. An adoption is permanent, and a bundle of `latest` is not. |
| A fit that fails after a start | 503 with the cause, so that a client tries another clinic. | Two timers, and then the abstention `unfitted_model`, which is deleted. |

## Measurements

Five clinics on one 32-core machine whose load average was 33 to 120, so only large differences count. The queried clinic has 3,600 notes, and one client sends single
notes throughout. Before is the parent of c1a7f9a, and after is c1a7f9a; they ran alternately. Round times are medians over the rounds. No request was refused.

| Model | | `predict` p99, ms | Slowest, ms | Round time p50, s | Round time p99, s | Seconds a round |
|---|---|---|---|---|---|---|
| `builtin`, 56 rounds back to back | Before | 56, 70, 68 | 114, 119, 132 | 0.25, 0.35, 0.31 | 0.26, 0.37, 0.32 | 0.41, 0.56, 0.50 |
| | After | 20, 23, 12 | 31, 42, 23 | 0.35, 0.41, 0.25 | 0.38, 0.44, 0.27 | 0.54, 0.66, 0.37 |
| `neural`, 10 rounds with an interval of 2 s | Before | 1,140, 332, 1,009 | 3,459, 2,517, 2,708 | 2.2, 3.3, 2.7 | 2.8, 4.1, 3.3 | 4.9, 9.0, 6.4 |
| | After | 40, 44, 41 | 81, 69, 105 | 3.1, 3.5, 3.2 | 4.0, 4.3, 4.2 | 6.9, 7.0, 5.7 |
| `examples/torch_moe.py`, 4 rounds back to back | Before | 29, 32, 28 | 67, 121, 52 | 2.9, 4.0, 2.7 | 3.0, 4.0, 2.7 | 14.9, 16.9, 16.1 |
| | After | 33, 31, 25 | 83, 73, 47 | 5.4, 6.1, 3.5 | 21.0, 22.7, 17.0 | 25.3, 27.7, 21.5 |
| | After, with the wait below | 32, 30, 27 | 63, 46, 47 | 5.9, 5.2, 4.0 | 13.2, 14.0, 13.1 | 15.7, 17.7, 16.2 |

The round time now includes the fit, which used to follow it. That is most visible with PyTorch, whose fit is 8 passes.

Another tester measured `neural`'s back-to-back p99 on idle cores, and it rose from 5.5 to 6.6 s. Reporting a round before its fit would undo that, but the report would be false.

| 64 experts of 20 MB, one run each | Peak memory of the queried clinic's main process, before and after | `predict` p99, before and after |
|---|---|---|
| `neural` | 530 and 498 MB | 957 and 37 ms |
| A custom model with dense reads, whose fit fails, so that its bundle is 8 versions behind | 543 and 593 MB | 156 and 562 ms, because the replaced packages are read from their files |

**Wrong guess.** I expected one fit a round. PyTorch made two: one for the first heads, and one for those that arrived just after it had started. A fit that takes over 1 s now
waits until no version has arrived for a fifth of its duration, for at most its duration, and not at all if a request needs it. The last row shows that change alone.

**Size.** The change shrank the source by 177 lines, not by the 900 that were estimated. The builder, the stored bundle and its migration replace most of what was deleted.

## A caller without state

No fix exists. A caller reads version 5 at clinic A, and then sends a request without versions to clinic B, which is cut off at version 4. B receives exactly what it
would receive if version 5 did not exist, and then it must answer, because a cut-off clinic predicts. A lease would make B refuse in both cases. Switching all clinics
at once would stop every switch while one is away. Only `min_versions` separates the two cases: `tests/serving/test_stateless_caller.py`.

## Two leads from reading the code

- `_check_expert` compared only version numbers. A head with the installed number and other weights, as after a recovery from stale witnesses, was never downloaded. A test reproduces that, and it now compares digests too.
- An export that links into a deleted directory keeps the fit of its notes. That is confirmed, and cannot be distinguished from an unmount. The fit no longer meets new weights, and the clinic reports `bad_export` until the link is deleted.

## `allow_stale`

A clinic that restarts during an outage opens its stored bundle through the code of `export --offline`, for callers that accept it. It cannot check a scoped token
before it has joined, and accepting one would revive revoked tokens after a restore. So this needs the admin token until then.
