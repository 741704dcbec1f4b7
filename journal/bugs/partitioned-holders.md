# Two holders without peer links stopped training

**Found by.** A tester, which is a model.

**Symptom.** If two holders of the shared parts reached the coordinator but no peer, rounds closed without contributions, and a restarted
clinic stayed at `catching_up`. Two such roots blocked their expert's merges.

**Cause.** Roles depended only on the connection to the coordinator, which kept placing the shared parts on the same two holders. Two roots
that could not read a contribution sufficed to exclude it.

**Fix.** Clinics report the peers that they keep failing to reach. A cut-off clinic reports healthy peers too, so the coordinator sets aside
the clinic with the most failed links first. Those lose their roles, and a shared head that only they hold is committed again elsewhere.
An exclusion needs three roots. Cost: a message whenever a clinic's list changes, and a dial every 30 s to each listed peer. The round in
which the holders are replaced can be without contributions.

**Failed attempts.** With the reports of outbound-only clinics, five cut-off ones outvoted four healthy holders, as a second tester found.
Their reports now only break ties, and three inbound clinics always keep their roles. That left one of two cut-off holders unlisted in a network of four,
as a third tester found, so one listed holder now suffices to move the shared head. Counting only failed dials missed a firewall that drops packets, behind which connections stay open and stall.

**Test.** `tests/deterministic/test_round_stalls.py`, `tests/faults/test_partitioned_holders.py`. On a cluster, the ten connected clinics
saved 410 contributions in 60 s, and each merge of the cut-off roots' expert took one round.

## A split of 5 against 7

**Found by.** A tester (a model), as a lead: expert 0 stopped merging. Five of ten simulated splits then stopped some or all experts.

**Causes.** A plan included the contributions that only the cut-off side held. Each failed plan excluded one of them, and a merge has four plans.
If one head was only on that side, the other side trained no expert at all. The cut-off side got no holders and no merges, even on such a head.

**Fix.** One unreadable contribution on the cut-off side excludes all on that side. A clinic trains the experts whose bases it has. An author that
reaches none of its holders gets cut-off clinics as holders, and those merge on a head that only they have. Cost: one failed plan for each such
merge. With dropped packets, on four busy cores, rounds took 7 to 15 s instead of 3 s.

**Rejected.** Leaving those contributions out from the start would strand them if their holders are listed because of two unrelated links.
Excluding all contributions with the same holders would let one unreadable blob block its whole group.

**What still waits.** A contribution that is on the other side from its head, and the trainers on the side without the shared head.

**Test.** `tests/deterministic/test_peer_partitions.py`. On a cluster, expert 0 merged at least 7 contributions in each of the 10 rounds of a split, the
smaller side saved an API contribution, and every contribution was merged after the split ended.
