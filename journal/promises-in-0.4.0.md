# Check of the promises after the round's redesign

The tester is a model, and wrote none of the code that it checked. It wrote both fixes, which nobody else has tested.

## Findings

| Bug | Found by | Fix |
|---|---|---|
| After `domain set` between rounds, authors masked for their earlier assignment, and one domain got two key shares | Reading | The command renews the advance assignments. |
| After a takeover, the domain that reconnected first counted as the only one that can hold, and got two key shares. The rule is from 0.3.0. | A check of `key_holders` by domain, in 1 of 20 masked domain schedules | It gets two only from 10 s into an epoch. If it really is alone, saves wait that long. |
| The oracle refused the empty version that follows a revocation during a pause | Operator seed 910202 | It refuses only merges and moves. |

The simulation's oracle checks key shares by node and not by domain, so it missed the first two. A first reproduction of the first one passed,
with default training times and every clinic's domain changed.

## What ran

A black-box checker, which is not in this repository, recorded requests and responses on one shared machine. Its new scenarios have 15 clinics, masks, three domains, a standby and 100 s of
pauses, kills, partitions, and empty or old disks. Each masked contribution sets one weight, so every version that was read is compared with the ledger's coefficients.

| Commit | Run | Result |
|---|---|---|
| cb37d173 | Two new scenarios with random faults, and 11 earlier ones | No violation |
| cb37d173 | Four with lost domains or takeovers | Only the checker's tolerance failed: it had ignored the dither. It now follows from each contribution's `unit`. |
| 872693fe, ce050b7b | 26 of about 100 scripts for earlier bugs | 23 passed, and 3 missed their preconditions |
| cb37d173 to ce050b7b | 933 system, domain, operator and replacement schedules on new seeds, and 2,100 ledger schedules | The oracle's failure above |
| 25d459e2 | 382 schedules whose faults wait for overlapping commits, which ordinary faults seldom hit | No violation |
| ce050b7b | 147 masked domain schedules with the check by domain | No violation in 25,869 records |
| f9597d5a | The three new scenarios with 20 to 80 ms round trips; a coordinator's restart loop; random failovers | No violation. The server's largest share was 3.9%. |
| f9597d5a | 117 schedules, 300 ledger schedules, and 140 with overlapping commits | No violation |

## What did not run

- More than 15 clinics. Seals that omit stragglers, deferred shared updates and large backlogs were only read.
- Power loss outside the simulation: a killed process keeps its page cache.
- The checker's other scenarios, including its damaged files, and the other scripts.
- The transformer and neural models, differential privacy, and key rotation under faults.
