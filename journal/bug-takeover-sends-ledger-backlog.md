# A takeover sends a postponed ledger backlog at once (open)

**Found by** a tester (a model). With the built-in model, 7 clinics and 61 releases, two witnesses and the standby returned after about 200 rounds. A takeover in that round raised its bytes from 6.0% and 6.1% to 10.3% and 10.5% of a full exchange. Before the [backlog limit](bug-ledger-backlog-exceeds-allowance.md) it was 12.5%.
The simulated case uses 2.3 MB of a 1.4 MB allowance, and some clinics' reconnections then back off.

**Likely cause.** The standby reads its own backlog in the recovery. It has no token bucket until its epoch's first commit, so `limit_backlog` also admits the witnesses' backlogs.

**Not fixed.** No change was tried. The recovery cannot wait for a refill, which needs a commit. Withholding the witnesses' backlogs until the bucket exists is unsafe as it stands:
before the first commit `committed_index` is 0, so `list_current_voters` includes lagging witnesses, and the ones that this commit needs could wait too. A fix must compare them with the adopted log.

**Test.** The expected failure `test_a_takeover_with_lagging_nodes_stays_within_the_allowance`.
