# A late contribution made a running variance negative

**Found by** a tester (a model), with a PyTorch model whose experts have batch normalisation. One of seven clinics was paused while it trained in
round 1, and its contributions entered round 2.

**Cause.** A buffer's contribution is half of its local change, and coefficients sum to at most 2, so a merge on the same base is a convex combination.
A late contribution's change refers to an older, larger variance, and is subtracted from one that has already fallen.

**Fix.** The plan marks a trainer's contribution on an older base with `omits_buffers`, and reducers add everything but its buffers. Those are the
model's `exact_tensors`, or in a network of the first 0.1.0 release the tensors named `running_mean` and `running_var`. API deltas are merged as sent.

**Cost.** A late clinic's running statistics are left out of that merge. In a network of the first release buffers are still rounded by the encoding, so
clinics keep loading a variance's absolute value.

**Test.** `test_late_trainer_does_not_lower_a_variance_again`. On the cluster, 8 late contributions left all 128 variances between 0.018 and 0.020.
