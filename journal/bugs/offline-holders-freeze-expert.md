# Three offline clinics froze an expert

**Found by.** A tester, which is a model.

**Symptom.** An expert stopped merging while the holders of its head were offline, although every clinic had its weights.

**Cause.** Each merge needed the head's remainder, which only those holders had.

**Fix.** 0.2.0 had already fixed it with [deferred remainders](../remainders.md). With 3 of 20 clinics offline, the expert merged in 15 of 15 rounds.

**Test.** `test_a_lineage_merges_while_all_holders_of_its_head_are_paused_and_loses_nothing` in `tests/faults/test_roots.py`
