# A takeover sends a postponed ledger backlog at once

**Found by** a tester (a model). With the built-in model, 7 clinics and 61 releases, two witnesses and the standby returned after about 200 rounds. A takeover in that round raised its bytes from 6.0% and 6.1% to 10.3% and 10.5% of a full exchange. Before the [backlog limit](ledger-backlog-exceeds-allowance.md) it was 12.5%.
The simulated case uses 2.3 MB of a 1.4 MB allowance, and some clinics' reconnections then back off.

**Cause.** The standby reads its own backlog in the recovery. It has no token bucket until its epoch's first commit, so `limit_backlog` also admits the witnesses' backlogs.

**Fix.** Without a bucket, a large backlog waits. A witness is current only if it has the adopted log, so the first commit still gets the witnesses that it needs.
The lagging ones also wait for the epoch's first 2 s, because the others may not have reported yet. The simulated case uses 1.17 MB, and the cluster's 7.3% (one run).

**Cost.** A takeover that needs a witness with a large backlog takes 2 s longer.

**Not changed.** The standby reads its own backlog at once, because a refill needs a commit. That is the [recovery of a large ledger](snapshots-and-repair-exceed-allowance.md).

**Tests.** The two `test_a_takeover_` cases in `tests/deterministic/test_ledger_backlog.py`.
