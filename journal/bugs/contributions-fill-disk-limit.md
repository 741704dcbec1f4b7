# Unmerged contributions fill a very low disk limit

**Found by.** A tester, which is a model.

**Symptom.** With 5 clinics, 4 experts of 1 MiB, `int4` and limits of 9 MB, merges stopped. Two copies of the heads and the release need about 28 of the 45 MB.

**Cause.** Saved contributions take the space that their merge's result needs, and only that merge releases them.

**Partly fixed.** Contributions leave room for one result, up to a quarter of the limit. With an empty window, full clinics are tried again in each round,
and merges run one at a time. In a simulation whose heads and release take 44% of the limits, all of 10 rounds then merge, instead of the first alone.
Cost: contributions are refused earlier, and a network that is full fails some plans in every round.

**Failed attempts.** The reserve alone, and with the retry in each round, still ended without merges on the cluster.

## The remaining causes

The tester's case still stopped. Listing each holder's blobs by role showed why.

| Cause | Fix |
|---|---|
| An author that could not fsync its copy had already uploaded it. Holders kept that until its base was stale, which takes merges. | Under a retention limit, undeclared uploads of earlier rounds are discarded, and so are unsaved ones on full holders, and third copies of saved ones. |
| A clinic that refused a contribution to keep its reserve was not chosen as a root, so the reserve was never used. | With an empty window it is a root until it refuses a result. Plans then start on two roots. |
| Puts that shared a commit were admitted or refused together, without the reserve if one was a version. | Each is admitted by itself. |
| The reserve was cut to a quarter of the limit, which can be less than a result. | It is a whole result. Where that would admit no contribution, contributions get half of the space that versions leave. |
| Every clinic filled its space with its own unsaved backlog, so none could hold another's. | A trainer's second unsaved contribution to an expert needs room for twice the backlog. |
| With two clinics below their limits and no other author, nothing was saved, and no retention step followed. | A round without a save then counts as a lack of space. |

The tester's case then had 16 to 29 merges in each of 8 periods of 15 s. Two runs of the checker at such limits, with kills, pauses, partitions and a wipe, found no violation.
Cost: at the limit, a discarded upload is repeated, a paused root delays its merge, and a trainer's contribution can be dropped before it is saved.

**Failed attempts.** A reserve without the exception stopped a `lowrank` simulation at 43% of its limits, because three of five clinics then refused every contribution. A quarter in place of
the half stopped another at 76%. Without the rule for backlogs, the cluster stopped after 60 s.

**Open.** In simulations, merges still stop once heads, remainders and releases take 64% (`lowrank`) to 83% of limits that hold only 4 to 8 results each. A merge's inputs must stay on two clinics until its
result is on two, so some limit always stops merges. Moving heads between clinics could lower that threshold, and was not tried.

## Empty rounds at two thirds of the limits (open)

5592638 claimed that every round merges at this level. That was wrong: its test passed on a favourable schedule, which the unrelated f808b7f changed. On 9 of 50 seeds, one of nine rounds merges nothing.

| Cause | Attempt |
|---|---|
| A refusal marks a clinic as full for 30 s, also if a merge then frees its space. The next round assigns the unmarked clinics, which are now the full ones, and saves nothing. Its retention step clears the marks a second later. | A retention step before each round's assignments left empty rounds on 7 of 30 seeds. Clearing every mark there left them on 3 of 60. |
| Heads are spread unevenly, and saved contributions take the half of the reserve that they are allowed, so only one clinic has space for a result. | None. It needs heads or contributions to move. |

Neither attempt was kept. With both, the additional saves stopped merges until the end of the run on two seeds, which happened on none of the 50 without them.

**Tests.** `tests/deterministic/test_disk_limits.py`, `tests/coordinator/test_retention_limiter.py` and `tests/blobs/test_store.py`. The expected failures are in `tests/known_issues/test_disk_limit_stalls.py`.
