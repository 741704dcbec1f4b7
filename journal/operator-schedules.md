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

## A sample that was fixed in advance (0.5.0)

**The rule,** committed before any run: sort `journal/bugs` by the SHA-256 of each name, and take the first ten entries whose cause is in code that the simulation
runs, whose fix still exists, and that are not among the 14 above. That took 56 entries. Most of the others concern notes, models or the command line. Several about the byte allowance and disk limits
were skipped because a redesign has replaced their fix.

**The schedules of 0.4.0 found none:** 80 operator schedules passed with all ten put back at once. So the 11 of 14 above measured the choice of bugs.

After the additions below, `--operator 150 --first-seed 5000 --mutations NAME` on 14c66951 found nine. No tuning had used those seeds, and each failing seed passes without its bug.

| Bug | Schedules until found | What was missing |
|---|---|---|
| `leaving-clinic-approves-unfitted-model` | 143 | Only luck: a promotion while `leave` waits |
| `rollback-keeps-norm-history` | 37 | Trainers that diverge, and a rule for the typical norm |
| `receipt-after-rollbacks` | 21 | Late retries on renumbered bases, and a rule for their receipts |
| `false-conflict` | 10 | A retry at another clinic, and a rule for that refusal |
| `rollback-to-initial-weights-gives-labels` | 21 | A model that abstains, and a rule for the label |
| `evaluation-overwrites-approved-fit` | 44 | `evaluate`, late notes, and releases that survive a restart |
| `hung-coordinator-disk` | 10 | Hung disks, and a reader of the ledger |
| `personal-parts-after-restart-or-rollback` | 29 | A rule for answers after a rollback. Only that part of the fix still exists. |
| `no-failover-across-cohorts` | 30 | A client with `min_versions` |
| `stale-requests-use-tokens` | missed | A small allowance, and a rule for how long a valid delta may wait |

**The additions were written with these ten in mind.** As a control, the next five entries under the same rule got no addition: `deleted-export-keeps-its-fit`, `takeover-waits-for-retired-work`,
`standby-token-checks-run-out`, `rollbacks-add-retained-versions` and `receipt-lost-after-split`. **The same 150 schedules found none of them.**
The schedules reach most states, but find only what a rule describes. Delays and wasted space have no rule.

### Key shares by domain

A domain must not have had all seeds of a contribution. The exception "unless no other domain can hold" is judged by the simulated machines, because both known bugs were errors in the coordinator's
opinion of that. An author must respect the domains as of the last round whose opening it has received. With the takeover's bug put back,
the 33rd of those schedules failed. The bug of `domain set` is rarer, because it needs a fast trainer and a command between rounds: one of 60 schedules found it during the tuning, and none of those 150.

### Bugs that the wider schedules found

| Bug | Rate | Fix |
|---|---|---|
| A restarted clinic's training was saved twice in a round | 2 of 140 seeds with crashes and partitions | [Its own entry](bugs/renumbering-in-resumed-round.md) |
| After `model replace`, version 0 was taken to have the new model's initial weights, so a delta on it got the receipt of a save from after a rollback instead of `stale_base`. Nothing was lost or counted twice. | 1 of about 150 replacement schedules | Version 0 has the founding model's digest. |
| Changes of domains and a revocation left all inbound clinics in one domain. A saved contribution had only one key share there, so it never merged, and `revoke` waited for it. | 1 of about 450 operator schedules | None: a second share would reveal it to that domain. It is a [known issue](../docs/known-issues.md), and the schedules now move only one clinic. |

### Wrong guesses

- Approved releases were written to real files, but read from the simulated disk. Every restart lost them, and the clinic's refit hid that. A clinic whose notes arrived later exposed it.
- The hung disk was missed in 100 schedules, because each schedule ended before its ledger read had timed out.
- The failover's bug was missed because the edit replaced a function that its caller had already imported by name.
- The rule for domains first ran only at the end, when later changes of a domain had excused most clinics.
- The first form of the rollback's bug caused a busy loop, which stops the virtual clock. The runtime now reports such a loop.
- Three false alarms were the new rules' own: a rollback to equal weights, a move between lineages whose rollback numbers differ, and a failover while the disk limits were full.
- With the built-in allowance, a cut-off coordinator left a read at the ledger's end unanswered for 30 s. Its confirmation waited for tokens, so the rule now skips those schedules, and a directed test bounds that wait.
- The oracle took a trainer's refused contribution for final. A crash can precede the release of its copy, and the next process saves it once a move has made its base valid.
- With masks and an expert of 70 weights, merges stopped at a disk limit. Holders are chosen by their room for a merge, and only there is a contribution larger than that: the built-in model has about 62 kB
  against 215 kB. Such schedules get no limit.
- With 3 ms of training and back-to-back rounds, the network was never idle, which the check of liveness awaits. Only schedules with an interval draw that trainer.

### No table of exposing seeds

Two deliberate bugs needed over 100 seeds, so a table named the last seeds that had exposed them, and each change to the product made it stale. Both were hidden by a second defence.

| Mutation | Hidden by | Now | Seeds that expose it |
|---|---|---|---|
| `only-heads-repaired` | A third copy, and versions that expire before the next loss | An action wipes three clinics in turn during a pause. | 1 of 12 |
| `empty-witness-votes` | The quorum's limit on unused voters, and the clinics' evidence of lost records | It bypasses that limit, and a recovery that asks for `accept-loss` is a violation. | 2 of 12 |

All 32 mutations were then detected, each within 22 system schedules or 127 ledger schedules, in about two minutes on a loaded machine.
