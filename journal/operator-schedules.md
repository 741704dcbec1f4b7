# Random schedules with settings and operator commands

**Problem.** Testers, which are models, had found most of 319 journalled bugs, and a random schedule none. The schedules had no promotions, tokens, departures, personal fits, disk limits or hourly rounds.

**Options.** Sending events to the coordinator's core is faster, but many of those bugs were in the HTTP handlers, and the events change with each redesign. So requests go as bytes through aiohttp's
protocol on the virtual clock. A schedule takes about 6 s of a busy core. The synthetic model gets personal parts that follow from the weights, so one prediction shows both.

## Bugs put back

Each is an edit of one function. The sample is not random: these are bugs in the schedules' scope whose fix is one condition, and the rules were written with them in mind. So 11 of 14 says
that the schedules reach such states, not that they would find 11 of 14 unknown bugs.

| Bug | Schedules until found, first version (of 45) | After tuning (of 80) |
|---|---|---|
| `uncommitted-revocation-confirmed` | 2 | 1 |
| `inactive-coordinator-accepts-revoked-token` | missed | missed |
| `clinic-backup-revives-token` | 30 | 8 |
| `late-clinic-serves-unapproved-model` | missed | 9 |
| `no-failover-between-promotions` | 6 | 6 |
| `readded-clinic-loses-promotion` | missed | 39 |
| `move-after-rollback` | missed | missed |
| `rollback-to-unreachable-holders` | 11 | 18 |
| `rollback-during-training` | 5 | 4 |
| `clock-step-misses-daily-release` | 4 | 1 |
| The first ten | 6 | 8 |
| `revocation-trusts-silent-holder` | not run | 50 |
| `disk-limit-stops-merges` | not run | 1 |
| `standby-deletes-checkpoints` | not run | 28 |
| `move-survives-rollback` | not run | missed |

The tuning added a clinic that joins late, restored token files, retries, more clock steps, and one clinic that commands name more often. The two missed moves need a proposal that waits between hourly rounds, which
the tiny model's instant downloads probably make rare. Why the token's bug is missed is unknown: a longer isolation did not help.

## New bugs

Both have one cause: a clinic takes the refusal `revoked` as final, and `leave` then reports success, although the record was not committed.

| Sender of the early refusal | Fix |
|---|---|
| A coordinator that takes over, from the adopted log | It refuses those clinics after its first commit. |
| The core, for the `Hello` of a restarted clinic | It answers `catching_up`. |

`tests/deterministic/test_uncommitted_revocation.py` has both. The second made three bugs look found, because it failed their seed first: read each failure's message.

**False alarms.** Five were the simulation's own: two in repeated enrolments, the revocation of a clinic that had not joined, late work that waits for the next hourly round, and the renumbering of a general promotion.

**Sweeps** after those fixes of the simulation: 200 schedules with the first bug fixed, and 150 at fe0bdeb with both, without a violation.

**Not covered.** Invitations and certificates, because a new key is enrolled by a direct record; witness replacement; changing exports; `evaluate`; failure domains, which do not exist yet.

## What a seed draws

| The seed draws | Values |
|---|---|
| Settings | Back-to-back, 2 s or hourly rounds; deadlines; encodings; retention; checkpoints; disk limits; a standby; personal parts; a clinic that joins late |
| Commands | `pause`, `resume`, `round open`, `release`, `promote`, `rollback`, `revoke`, `leave`, `token create` and `revoke`; a revoked name's new key |
| Further faults | A coordinator isolated for a minute; clocks that step a day; a restored token file; a client that disconnects |
