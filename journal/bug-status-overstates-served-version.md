# `status` showed a cut-off clinic with a version that it never received

**Found by** a tester, which is a model.

**Symptom.** After `promote r1 --clinic A`, the disconnected clinic B was shown with version 63, and answered with 43.

**Cause.** The coordinator itself records the adoption of a renumbered promotion, and took a disconnected clinic's adoption as served.

**Fix.** The version that the clinic last reported is shown. A coordinator that has not seen the clinic since its own start has only the ledger's version; the release is right in both cases.

**Cost.** None.

**Test.** `tests/coordinator/test_releases.py`

**Expected failure** for the open part: `tests/known_issues/test_unrecorded_versions.py`.
