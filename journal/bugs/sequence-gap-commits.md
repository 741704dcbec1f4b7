# A batch with a sequence gap could commit

**Found by** a fault schedule, whose injected delay reordered two commits, and a review by a model. The product keeps their order, but only the audit checked it.

**Cause.** A batch was linked by its index and hash, and nobody compared its record count with its `last_sequence`.

**Fix.** `Batch.check_sequence` runs before the coordinator appends a batch, before a witness or an archive stores one, and before any replay. Each check decompresses the batch once more; that cost was not measured.

**Test.** `test_batch_that_does_not_continue_the_sequence_is_refused_at_every_step` in `tests/ledger/test_recovery_proof.py`.
