# Declared capacity

The testers were models.

## Problem

The coordinator learned of a full disk from a refusal, and then shortened the retention window by one merge a second. Merges and seals waited for that loop, and the store guessed how much of its reserve
to give up. Three known issues followed: stalled merges, a higher limit that admitted less, and contributions that missed their round.

## Decision

A clinic declares its limit, and the coordinator counts the bytes of its pins. The window is a function of the capacities and the ledger, so it shrinks before any refusal. A root gets a merge only if the result fits.

| Simulated: 8 clinics, 8 experts, 10 rounds | Result |
|---|---|
| 25 kB limits, unmasked | All 64 contributions of each round merge, without a refusal |
| 25 kB, masked, any number of experts a round | 37 to 45 merge in a round, and 4 to 16 stay behind |
| The same, and a round trains only the experts that fit | 24 merge, and none stays behind |
| 12 kB, masked, likewise | 8 merge in every round |

The second row merges more, but its rounds take up to 5.7 s instead of 1.6 s, and at lower limits it stops for good: each expert gets one or two contributions, which no batch may open and nothing releases.

## Wrong guesses

| Guess | What happened | Fix |
|---|---|---|
| The store needs no reserve once the coordinator counts | API deltas need no assignment, and could fill every holder | Contributions leave room for one merge, without exceptions |
| A release frees space at once | It waited 2.5 s for another frame, so holders had twice the counted bytes | It is not deferred for a clinic with a limit |
| A refusal at the limit may start the back-off of a full disk | Rejected by reading: it would exclude the only roots for 30 s | The problem `disk_limit` has none |

Heads and releases that leave no two clinics room for a merge still stop merges. No rule can free them, so status names the remedy.

## The rules in 0.4.0

A clinic declares its `disk_limit_mb` in each session, and the coordinator counts the bytes of its pins.

- A root gets a merge only if the result fits beside those of its running merges. Otherwise the merge waits for those, or takes other roots. Contributions always leave room for one.
- If a whole round's contributions do not fit in the free space, the round trains fewer experts, in turn.
- The retention window is the longest that fits twice in 80% of the inbound clinics' capacities, beside the releases and one round's contributions. A change commits
  `retention_changed`. A clinic counts until it has been absent for five minutes.
- Unless the whole window fits three times, status has a `retention_limit` and a warning. Merges then have two roots, and third copies and abandoned uploads are discarded.
- Heads, unmerged contributions and releases always stay. If they leave no two clinics room for a merge, merges wait until the operator deletes releases or raises the limits.
- A refused blob counts the problem `disk_limit`. A trainer's second unsaved contribution to an expert is dropped unless its clinic has room for twice its unsaved work.

## A holder's own contribution

At a limit of 7,400 bytes, 5 of 16 seeds had a round without any merge in 0.3.0, and 7 after the round's redesign; the test's seed had been a lucky one. Holders with room for one contribution
filled it with their own, and then refused every other. Without advance assignments, 8 seeds failed, so those were not the cause. A holder with room for fewer than two now does not train
in a round that is already short of space, and none of the 16 fails.
