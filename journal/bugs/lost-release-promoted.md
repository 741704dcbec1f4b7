# `promote` accepted a lost release

**Found by** a tester, which is a model.

**Symptom.** With every copy of one released version deleted, the release was listed as lost. `promote` exited with 0, and none of 6 clinics switched.

**Cause.** `promote_release` checked only that the name exists.

**Fix.** It refuses with 409 `outside_retention`, as the same cluster run now shows. Clinics that already serve the release, or have it promoted, are exempt: they may have its weights
in `state/releases`, and a repeated promotion is the remedy for `approval_lost`.

**Cost.** A clinic that has the weights only from `evaluate --fleet` can no longer be promoted to a lost release.

**Test.** `test_lost_release_is_promoted_for_no_further_clinic_until_a_copy_returns`.
