# Failing repairs exceed the byte allowance while a holder keeps pausing (open)

**Found by.** A tester, which is a model.

**Symptom.** With 5 clinics, cut peer links, a lost disk and about 100 unmerged deltas, the allowance was exceeded about 800 s into an interval of 900 s. Without the pauses, 46% of it was used.

**Cause.** Each return of a holder resets the back-off of all repair requests, and `_admit_repeat` does not limit those for contributions and heads.

**Fix.** None was attempted, for lack of time. That limit could cover them too, which would delay the repair of saved data.

**Test.** None yet. A simulation with 16 experts, five pauses and no unmerged deltas did not reproduce it.
