# A clinic adopted another network's state from 0.1.0

Found by a tester (a model). A clinic without a witness started on the state directory of a pilot that had run 0.1.0. It resubmitted the pilot's delta, and with equal seeds the
new network merged it.

A directory without `owner.json` was adopted unchecked, and 0.1.0 wrote none. The ledger now keeps the clinics that had joined before the first epoch of 0.2.0. A clinic with
blobs or versions from 0.1.0 stops at its first `Welcome` unless it is one of them, before it declares or releases anything. `owner.pending` keeps the question open across restarts,
because the first start migrates the database by which 0.1.0 is recognised.

Cost: the names of those clinics in each snapshot of an upgraded network. The refusal comes only once a coordinator answers.

Still open: a clinic that was a member of both networks under 0.1.0. Its directory names no network, and the other network's looks like its own backup. Dropping the waiting
contributions of every upgraded clinic would close the gap, but would lose legitimate ones in every upgrade.

Tests: `test_released_state_of_another_network_stops_the_clinic`, and `tests/known_issues/test_swapped_legacy_state.py` for the open part.
