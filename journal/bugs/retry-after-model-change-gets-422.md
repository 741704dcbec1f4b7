# After a label change, the retry of a merged delta got 422

**Found by.** A tester (a model), on a cluster whose coordinator was paused during the first request.

**Symptom.** The retry got `invalid_delta`, which promises that the delta was never saved, although the served weights contained it.

**Cause.** The clinic checked the delta's shapes against the current model before anybody looked for its receipt.

**Fix.** If the shapes differ, and the network has had another model or the base is unknown, the clinic encodes the delta with its own shapes and asks the coordinator (`FindSave`). It answers 422 only after that confirmed read.
Using the earlier model's codec alone was not enough, because the ledger's state drops a model with its last release.

**Cost.** Such a delta gets 503 instead of 422 while the coordinator is unreachable.

**Tests.** `tests/clinic/test_retry_after_model_change.py`.
