# An interrupted batch stalled the ledger

**Found by** a model, when another fix changed the timing of the simulated backlog tests. It was not reproduced on a cluster.

**Symptom.** A witness stopped with a batch in flight, and returned while the token bucket was empty. Its back-off withheld every batch for a further 793 s, even when the majority needed it.

**Cause.** A repeated batch counts as a reconnection, and in a small network the new handshake alone exceeds the witness's burst.

**Fix.** The batches of the last transmission are repeated once without a wait. For a witness that may lag, that needs room for repair.

**Cost.** With an empty bucket, a required witness's interrupted transmission can be sent twice.

**Test.** `test_a_required_witness_gets_its_interrupted_batch_with_an_empty_bucket`.
