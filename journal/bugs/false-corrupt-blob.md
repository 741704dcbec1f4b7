# A clinic reported `corrupt_blob` on a healthy disk

Found by a tester (a model), as a suspicion after a rollback. It was reproduced on the weight store, not on a cluster.

- **Symptom:** `corrupt_blob` ("its files are gone"), and a needless verification of every expert. No wrong version was served.
- **Cause:** An update is planned from the stored packages, and installed later on a thread. A rollback's base is an old package, which a write in between deletes as unused. The loader treated its absence as damage.
- **Fix:** The store refuses an update whose base it has deleted, and the clinic plans it again. A listed file that is missing or changed is still reported.
- **Cost:** None.
- **Test:** `test_base_that_is_deleted_after_a_rollback_was_planned_is_not_damage` in `tests/serving/test_weights.py`.
