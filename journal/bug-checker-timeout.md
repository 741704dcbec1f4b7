# The checker did not finish with 1,000 clinics on one machine

**Found by.** A model, in the benchmark `tiny`.

**Symptom.** A timeout stopped the checker, so the run has no verdict.

**Cause.** Unknown. The checker finished the runs of 1,000 clinics in which it had a machine apart from theirs, so a lack of CPU is likely.

**Open.** It was not reproduced, because that takes 32 idle cores. There is no test, since no smaller trigger is known.
