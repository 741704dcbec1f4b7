# A retry across the upgrade counted twice

**Found by** a tester (a model), who saved a delta under the first 0.1.0 release, upgraded, and retried at another clinic.

**Cause.** That release's snapshots have no index of deltas, and the state's index was taken as complete for every base in the state.

**Fix.** If a base has an author of API contributions that the state's index does not explain, the history is consulted.

**Test.** `test_save_before_a_snapshot_of_the_first_release_is_found`. On an upgraded cluster the retry gets the first receipt.
