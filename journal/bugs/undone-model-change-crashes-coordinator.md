# Undoing a model change crashed the coordinator, and other errors left a partly applied event

**Found by.** A tester (a model), on a paused cluster; and a reviewer (a model), by reading.

**Symptom.** `rollback --release before-model-change-N` ended the coordinator with a ValueError. An exception in a clinic's message only closed that connection, and the core went on with a part of the event.
An exception in a clinic's job was logged, and its round waited for a timer.

**Cause.** The shared reducer runs until the replacement is committed, and read the restored head, which was still cached, with the replaced model's layout. Each call site decided what an unexpected exception does.

**Fix.** The reducer reads no head once the state has another model. `CoreDriver` is the one boundary of the core: after an unexpected exception it refuses every event, and the next epoch reads the committed ledger.
`convert_job_errors` turns the exception of a round's job or of a merge into its result.

**Cost.** A message that always raises ends an epoch each time it is sent.

**Tests.** `tests/coordinator/test_shared_reducer_model.py`, `tests/coordinator/test_internal_errors.py`.
