# `predict --input` exceeded a clinic's request limit

Found by a model tester. 512 notes of 66,000 characters got `request_too_large`. A note of 102,000 characters ended the command after 512 answers, with its index in the batch.

**Cause.** Batches were limited only by their count. **Fix.** They are limited by characters too. A note above the API's 100,000 characters is named before any answer, with exit code 2; `--model-file` answers it.

**Test.** `tests/cli/test_predictor_batches.py`.
