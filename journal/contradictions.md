# Contradictions between the pages, and narrowed promises

A model listed 20 pairs of conflicting statements in the docs of 5fe5481. Another compared each pair with the code. A broken promise is a bug;
a wrong description is corrected on its page.

| Subject | Verdict |
|---|---|
| Private keys are never sent; founding witnesses received theirs | Bug, [fixed](bugs/founding-keys-sent.md). |
| Crash loops stay in the allowance; some do not | Bug, [fixed in part](bugs/restart-loops-from-old-disks.md). The README lists the loops that remain, and deployment.md points there. |
| One allowance a round; a long round gets another | Bug, [fixed](bugs/long-round-allowance.md) except for the probes of a long outage, which the README lists. |
| A refusal ends every earlier submission; only if its connection was closed | Bug, [fixed](bugs/refused-delta-saved-later.md). api.md no longer has the condition. |
| A count of 0 means two copies of everything; a version without a copy is not counted | Bug, [fixed](bugs/lost-version-not-reported.md) with `lost_count`, which simulation.md now names. |
| Operators wait for a count of 0; it seldom reaches 0 under constant pauses | Bug, [fixed](bugs/paused-holders-are-not-replaced.md) for versions that were never copied. A newly silent holder must raise the count, as monitoring.md now says. |
| 1.5 or 2.5 times the model on disk | Description: the changelog omitted an inbound clinic's steps. It also lacked 0.2.0's two to four packages of each expert, which exceed both figures for dense models. |
| The coordinator sees only masked sums; also counts, norms and accuracy | Description: the README's summary was wrong. privacy.md lists the fields. |
| The vocabulary removes names; some pass | [Bug](bugs/names-that-are-words.md), open in part and in the README. privacy.md's summary now says so. |
| No version goes backwards; across clinics that needs `min_version` | [Bug](bugs/versions-go-backwards-across-clinics.md), open for a caller without state and in the README. faults.md no longer exempts it. |
| API contributions merge in the next round; they may wait | Description: api.md lacked the conditions. Without the wait for the trainers' first merge, a delta's norm would have no bound. |
| Exit code 1 or 2 for a node that does not answer | Description: `audit` reserves 1 for a violation, and released scripts rely on that. cli.md names the exception. |
| A clinic's API is local; it can serve HTTPS | Description: `audit` skips the holdings because it lacks the clinics' URLs and tokens. Its page and its message now say so. |
| Only the coordinator's API revokes; `leave` and `--replace` do too | Description: those revoke only the clinic's own or replaced keys. |
| Shared updates are weighted by the count or by its square root | Description: the square root in the built-in and neural models, and the count in `MeanAggregator`. |
| Only the newest invitation works; a standby accepts a withdrawn one | Bug, [fixed](bugs/claims-not-checked.md): the ledger revokes such keys. deployment.md names the interval before that. |
| Every clinic is at the head; rural clinics lag | Description: a download takes time, and an answer names its versions. |
| One disk may be lost; two witnesses may lose their copies | Description: the first limit is for blobs, and the second for the ledger. |
| Every request needs a token; three paths do not | Description. |
| State of 0.1.0 keeps working; small experts are refused | Bug, fixed: an existing network starts, and its rounds shrink. Its [server bytes](bugs/tiny-experts-exceed-allowance.md) are a known issue. |

## What 0.2.0 narrowed

A model compared the docs of 0.2.0 with those of 5fe5481. Nothing in this table was measured again.

| Change | Verdict and cost |
|---|---|
| Stragglers get half of their grace period, or as little as a twentieth, and not until the next round is due | The cost of [the fix](round-tail.md#hourly-rounds-slow-machines-and-faults-at-the-peak) for one slow clinic that held an hourly round for 30 minutes. No update is lost: a late one enters the next merge, divided by 1.41. An earlier run with so short a timer included only 97.6% of the rural tier in one round. |
| The deadline is extended by up to 30 minutes while most clinics train | The cost of the same fix, whose deadline ignores the interval and would cut off a slow model. The wait is still bounded, and a configured deadline is not extended. |
| A contribution drops up to 10% of its squared norm; a merge loses 0.06% | No promise is broken: the rank stays at most `update_rank`, and the merge's equation is about the encoded contribution, which is what is saved. [packages.md](packages.md) has the effect on accuracy. `remainder_lost` takes two lost disks. |
| Repair of earlier and released versions is [paced](repair.md#pacing-and-surplus-copies) | No promise is broken: the first copy still starts after 8 s, and heads and contributions are not paced. One source needs about 80 s to start 200 copies (calculated), during which they have one live copy. |
| `state/releases` needs a backup | The cost of the [approval gate](approval-gate.md#a-lost-disk), only after a promotion. Personal parts may not leave the clinic, and another fit is not the approved model, so the clinic answers `approved` with 503 until a restore or a `promote --clinic`. `latest` and training recover without a backup. |
