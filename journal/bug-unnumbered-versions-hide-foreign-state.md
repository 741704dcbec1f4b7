# Unnumbered 0.1.0 versions hide another network's state

**Found by.** A tester (a model).

**Cause.** The first release stored no version numbers, and an unknown digest without a number was skipped. One equal version then let another network's waiting delta be merged.

**Fix.** Such a digest leaves the network unidentified, so the clinic discards its unconfirmed deltas on initial weights. Cost: so does a clinic whose own stored version has been pruned.

**Open.** The clinic starts instead of refusing the directory. That needs a lookup by digest in the history, which was not attempted.

**Tests.** `tests/ledger/test_legacy_history.py`, and an expected failure in `tests/known_issues/test_restored_state.py`.
