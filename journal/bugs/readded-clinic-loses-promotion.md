# The approved version of a re-added clinic went backwards

**Found by** a tester, which is a model.

**Symptom.** After `promote r2 --clinic X`, `revoke X`, the deletion of r2 and a new `join`, X answered with version 63 instead of 99, or from `latest`.

**Cause.** The deletion or expiry of the release withdrew the promotion of the revoked name.

**Fix.** Such a release counts as promoted, so it is neither deleted nor expired, and `promote --clinic` accepts the revoked name. The ledger's rule is unchanged, so that a ledger of 0.2.0 replays.

**Cost.** The release is stored until another one is promoted for that name or for all clinics.

**Test.** `tests/coordinator/test_releases.py`
