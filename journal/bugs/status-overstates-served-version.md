# `status` showed a cut-off clinic with a version that it never received

**Found by** a tester, which is a model.

**Symptom.** After `promote r1 --clinic A`, the disconnected clinic B was shown with version 63, and answered with 43.

**Cause.** The coordinator itself records the adoption of a renumbered promotion, and took a disconnected clinic's adoption as served.

**Fix.** The version that the clinic last reported is shown.

**Second fix.** A coordinator that has not seen the clinic since its own start has only the ledger, where a renumbered adoption looks like the clinic's own. It now shows the ledger's
version only if `promote --clinic` cannot have renumbered it, and otherwise the release with "version unknown". In a cluster run, 0.2.1 showed version 20 for a stopped clinic that had 13.

**Cost.** Such a clinic's version is also unknown if it adopted a `--clinic` promotion itself, or has missed a later promotion.

**Test.** `tests/coordinator/test_releases.py`
