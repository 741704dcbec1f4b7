# A clinic that had lost its state and exports approved an unfitted model

**Found by.** A tester (a model).

**Symptom.** A clinic started on an empty disk before its next export, and the operator ran the `promote --clinic` of its `approval_lost` message. `approved` stayed without personal parts after the notes returned: 20 of 119 labels correct against 53. The ledger's digest, which those notes would have reproduced, was replaced.

**Cause.** `Training.expects_notes` knows only the disk and the running process, so the clinic counted as one that has never had notes.

**Fix.** A fit without notes has the initial personal parts, whatever the weights. The clinic hashes them with the adopted release's weights, and refuses the fit unless that gives the ledger's digest. This also works for the adoptions of 0.2.0. Before a first adoption, the digest cannot tell, so the ledger also keeps the trainers whose notes have gone missing, and `Approval.has_had_notes` reports them. `approval_lost` now names the missing notes instead of advising a promotion.

**Cost.** An optional field in `trainers_changed`, the snapshot and `Approval`. A clinic whose notes will not return needs `train = false`.

**Test.** `tests/clinic/test_lost_notes_approval.py`. On the tester's cluster the clinic waits for its notes, and then has 53 of 119 right.
