# Initial weights gave labels after a rollback

Found by a tester (a model). After a rollback to round 0, random weights gave labels.

- **Cause:** Untrained meant version 0, but a rollback renumbers the weights.
- **Fix:** Digests are compared with the genesis. An export lists such experts in `initial_experts`.
- **Cost:** Not measured.
- **Tests:** tests/clinic/test_restored_answers.py.
