# A network from an export answers unfitted before its first round

Found by a tester (a model). After `init --from-export` and `pause`, a clinic was ready and had 62 of 119 notes right, against 64 with the same weights and notes before.

`Training._needs_fit` takes version 0 for untrained weights, but a restored network's trained weights have that number too.

**Open, and no fix was tried.** The genesis does not say whether its weights are trained. Fitting at version 0 always would change the first round of every new network.

Expected failure: `tests/known_issues/test_restored_network_fit.py`, with a stand-in for the model.
