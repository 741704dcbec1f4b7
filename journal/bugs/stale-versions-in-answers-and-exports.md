# Stale versions in predictions, exports and the status

Found by a tester (a model). A damaged step gave a version below `min_versions`, and an export after a rollback had withdrawn weights. A mixed export and a false `caught_up` were suspected.

- **Cause:** Steps were applied lazily, and an export did not wait for the heads; 0.2.0 had already changed both. Experts are still read one at a time, and `caught_up` never fell.
- **Fix:** An export that spans a rollback is assembled again, and such a prediction gets 503. `caught_up` is 0 after a failed download, during a rollback and once revoked.
- **Cost:** A repeated export.
- **Tests:** tests/serving/test_consistent_reads.py.
