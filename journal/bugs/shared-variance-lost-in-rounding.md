# A shared running variance never converged beside a much larger one

**Found by.** A tester, which is a model.

**Symptom.** Under a shared `BatchNorm1d` over BNP (variance 9e5) and troponin (0.004), the latter's variance stayed 1. Of 55 acuity-1 records, 51 got acuity 4.

**Cause.** A masked sum has one 16-bit scale per tensor. The large element's sampling noise never shrinks, so the small delta was rounded to zero in every round.

**Fix.** In two rounds of three, a clinic clips a `running_var` delta to 1,024 times its smallest element that still changes by over 5%.
After 20 rounds on the tester's cluster, the variances were 7.8e5 and 0.013, and none of the 55 got acuity 4. The tester's control kept its result.

**Rejected, not run.** Relative deltas would change the protocol. Error feedback would need state that survives a restart, and would release a whole rounding step, which exceeds the variance.

**Cost.** The large variance moves only in every third round until the small one has converged. Clinics of older releases do not clip.
Other tensors keep one scale.

**Test.** `tests/model/pytorch/test_shared_variance.py`
