# Unnumbered 0.1.0 versions hide another network's state

**Found by.** A tester (a model).

**Cause.** The first release stored no version numbers, and an unknown digest without a number was skipped. One equal version then let another network's waiting delta be merged.

**First fix.** Such a digest leaves the network unidentified, so the clinic discards its unconfirmed deltas on initial weights. Cost: so does a clinic whose own stored version has been pruned.

**Fix.** The history's index now has the digest of each version without a package, which includes all of 0.1.0. A digest that the complete history lacks
counts as a contradiction, so the clinic refuses the directory, and its own pruned versions identify the network. While the history is being copied, the first fix applies.

**Rejected.** A new format of `ledger.sqlite` would index every ledger again. An index of 0.2.0 gains only the entries before the upgrade, at the first start.

**Cost.** One more index entry for each such version.

**Tests.** `tests/ledger/test_legacy_history.py`, `test_index_of_release_0_2_0_gains_the_version_digests`, and the first release's cases in `tests/upgrade/test_swapped_legacy_state.py`.
