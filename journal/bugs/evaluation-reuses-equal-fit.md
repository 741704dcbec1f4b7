# `evaluate` did not refit a release whose fit equalled the served one

**Found by.** A tester (a model).

**Symptom.** `r1` was served, and `r2` had equal weights and had been evaluated on the same notes. After new notes, `evaluate --release r2` still scored the old fit.

**Cause.** `_is_in_use` protects the adopted fit from a refit, but compared only digests, which cover no name.

**Fix.** It also compares the release's name. No cost.

**Test.** `tests/clinic/test_equal_release_weights.py`
