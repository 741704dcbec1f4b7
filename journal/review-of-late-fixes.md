# Review of the last fixes of 0.4.0

The reviewer is a model, and wrote none of these commits.

| Commit | Check | Verdict |
|---|---|---|
| 49f2097e, the injector stalls every later commit | The earlier injector, with a log line for each commit that it held back or let pass | **Correct.** The first run had the gap, and a later commit passed a held one after all three stalls. The product cannot do that, because nothing suspends it between a flush and the append of its batch. The simulation's oracle asserts the same for every batch. |
| 872693fe, `domain set` renews the assignments | Random schedules with `domain set`, restarts with another domain, and the rule for key shares | **Correct.** They found no violation with it, and one in 210 schedules without it. |
| 0a87c96e, no two shares while domains reconnect | The same absence, later in the epoch | **Incomplete, and fixed.** It waited only in an epoch's first 10 s, so a later reset of the other domains' sessions gave one domain two shares at once. The wait now runs from each clinic's absence. An author whose only other domain is lost therefore waits 10 s. A longer absence still gives one domain two shares. |
| 99fcb355, a nearly full holder does not train | Its test's network with masks, at a limit of 10,000 bytes, on 8 seeds | **Safe, but it helps little with masks.** It compares the free space with the unmasked size, and 21 of 80 rounds merged nothing. With the masked size 15 did, and two seeds became worse, so that was not kept. From 11,000 bytes every round merged. It never applies with one expert a round. |
| 120a1c60, waiting messages leave when a round opens | Reading | **Correct.** They still need spare tokens, so the allowance holds. Its test deferred no message until 6313b1ae. |
