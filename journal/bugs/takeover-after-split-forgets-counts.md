# After a split and a takeover, minor contributors took the whole step

**Found by** a tester (a model).

**Symptom.** A cohort splits, its main contributor stops, and the coordinator restarts. With 200 examples absent and 80 saved, the coefficients sum to 2.00 instead of 0.57.

**Cause.** [The ledger's counts](takeover-forgets-example-counts.md) belong to the lineage that merged them, and a new or joined lineage has none for the clinic.

**Fix.** A new coordinator reads the saves of the last rounds from its history in the background, which gives exact counts by expert, whatever the lineage.
Until then, or without the history, it uses the state's counts of all the expert's lineages. One cluster run gave 0.57.

**Rejected.** Moving the counts in the state would make a replay differ from the snapshots of 0.2.0. The state alone has only a mean for
minor contributors, one of which can be the main one after a split.

**Cost.** One local read of about three rounds' records in each epoch.

**Tests.** `tests/coordinator/test_takeover_example_counts.py` and `tests/deterministic/test_takeover_counts.py`.
