# A witness brought in another network's ledger

Found by a tester, which is a model. A witness host started on the state of an earlier network, and the coordinator adopted its ledger, which had the higher epoch.

Nothing compared a clinic's state with the genesis file. A clinic now records its network in `owner.json`, and a witness checks the genesis in its
last snapshot. A mismatch fails the start. This costs one decoding of a snapshot at start.

Tests: `tests/clinic/test_replaced_state.py`.
