# A shared export took a smaller cohort

Found by a tester (a model). After a coordinator restart between rounds, it silently had the root lineage instead of the largest.

- **Cause:** Cohort sizes came from the usage in each round's `Intent`, so they were all 0 until the next round.
- **Fix:** `Health`, which every session sends, has the used experts as a bit mask, and a restarted clinic computes it without a round. If clinics that have not reported could change the choice, the export says so.
- **Cost:** About 10 bytes in each session with 64 experts, and one more `Health` after a clinic's restart between rounds.
- **Tests:** tests/deterministic/test_cohort_reads.py.
