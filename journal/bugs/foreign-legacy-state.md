# A clinic adopted another network's state from 0.1.0

Found by a tester (a model). A clinic without a witness started on the state directory of a pilot that had run 0.1.0. It resubmitted the pilot's delta, and with equal seeds the
new network merged it.

A directory without `owner.json` was adopted unchecked, and 0.1.0 wrote none. The ledger now keeps the clinics that had joined before the first epoch of 0.2.0. A clinic with
blobs or versions from 0.1.0 stops at its first `Welcome` unless it is one of them, before it declares or releases anything. `owner.pending` keeps the question open across restarts,
because the first start migrates the database by which 0.1.0 is recognised.

Cost: the names of those clinics in each snapshot of an upgraded network. The refusal comes only once a coordinator answers.

That left a clinic that was a member of both networks. Its `Hello` now lists up to eight merged versions from its files of 0.1.0, and the coordinator looks them up.

| The ledger | The clinic |
|---|---|
| Has one of them, and contradicts none | Adopts the directory. |
| Has none, and contradicts those of two experts | Stops. One is not enough, because 0.1.0 could store earlier weights under a later number. |
| Neither, as when nothing merged is stored, the history is not copied yet, or the first release's files, which have no numbers, match no recent version | Discards its waiting deltas on initial weights, and adopts the rest. Any other base, and every blob, is checked by its digest. |

Cost: in the last case a clinic on its own directory also discards such a delta, which was never confirmed. Its client has had a 503, and must repeat it.
Dropping the waiting contributions of every upgraded clinic was rejected, because that cost would arise in every upgrade.

Still open, with no possible fix: two networks with equal settings and notes can train bit-identical versions (`tests/known_issues/test_identical_legacy_networks.py`).
The directories of two such deployments had only weights and blobs named by their content, pins, and a reconnection debt with its time, of which the ledger has no record.
None has a key, a network's name or a ledger hash. So one directory can arise in either network, and the clinic and the ledger have equal inputs in both cases.
Its own waiting delta must be saved ("the clinic keeps trying"), and the other's must not, which no function of those inputs can do.
Discarding every waiting delta would break the first promise in each upgrade, and still accept the directory.

Tests: `test_released_state_of_another_network_stops_the_clinic`, `tests/upgrade/test_swapped_legacy_state.py` and `tests/ledger/test_legacy_history.py`.
