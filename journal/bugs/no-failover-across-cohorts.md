# The client could not fail over across cohorts

Found by a tester (a model). After its first clinic stopped, it got 503 from a current clinic until its timeout.

- **Cause:** An expert's lineages share one sequence of numbers, so a current head can be below a version of another cohort.
- **Fix:** A clinic whose reader times out sends the required versions to the coordinator, with back-off. If such a version exists, the coordinator commits an empty version on the clinic's lineage between rounds, as a move does. Comparing numbers per lineage would have let them go backwards.
- **Cost:** One ledger record for each such expert. The failover waits 1 to 2 s, or until the open round closes.
- **Tests:** tests/deterministic/test_cohort_reads.py.
- **Open:** A cut-off clinic cannot get a new number, and must answer 503 to keep versions from going backwards. Empty versions expire only through merges, so they are limited to 16 in a row. The test has an expected failure for the first.

None of these options for the open part was built:

| Option | Why not |
|---|---|
| Answer with the lower number, or let the clinic choose a higher one | The version goes backwards, or is not the ledger's. |
| Renumber every lineage after each merge | Numbers are unique within an expert, so one cohort is still below the other. |
| Give all lineages the same number | Identities, pins, files and the history's index of 0.1.0 all name a version by expert and number. A cut-off clinic would still be behind after the next merge. |
| Drop the oldest of more than 16 empty versions | A client may hold it as a base that is no merge behind, and would get a false 409. |
