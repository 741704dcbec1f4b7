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
