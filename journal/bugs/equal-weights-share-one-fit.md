# Releases with equal weights shared one fit

**Found by.** A tester (a model).

**Symptom.** In a pause, an operator evaluated `r1`, a bad export arrived, and `r2` was evaluated and rejected. After `promote r1` the clinic served the fit of `r2`: an accuracy of 2.5% against the scored 44.5%.

**Cause.** Manifests were stored and looked up by the release's weights alone, so the second evaluation replaced the first. A promotion without an evaluation likewise took another release's fit.

**Fix.** A manifest's key also has the digest of the release's name. The format is unreleased. The lookup by the ledger's model digest is unchanged.

**Cost.** Two more small files for each name, which are kept while any release with those weights is pinned. A second name for the served weights needs its own fit, and so the clinic's notes.

**Test.** `tests/clinic/test_equal_release_weights.py`
