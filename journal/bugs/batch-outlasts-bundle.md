# A batch that outlasted a bundle was computed twice

**Found by** a model's run of `python -m benchmarks.predict`. 0.5.0 has it too.

**Symptom.** With the built-in model and rounds back to back, about 40% of the batches of 1,000 notes went from the prediction process to the clinic's
main process, which halved the notes a second. The answers were correct.

**Cause.** The prediction process loaded a batch's experts after routing it, which takes about 170 ms. A slot holds one package. If the clinic staged the next
bundle in that time, a version that was not cached yet was gone, and the main process computed the request again at its lower priority.

**Fix.** With a small built-in model, a batch that has at least as many notes as the model has experts loads all of them before its routing.
A changed expert takes about 0.2 ms. Smaller requests and larger models still load on first use, and can still be delegated.

| On a shared machine, two clinics, one run each | Delegated batches | Notes a second |
|---|---|---|
| 0.5.0 | 7 of 15 | 1,594 and 1,200 |
| Before the fix | 6 of 18 | 2,163 and 2,539 |
| With the fix | 0 of 47 | 4,950 and 4,391 |

The run before the fix was shorter and logged its loads. Its count omits each clinic's first request, which starts the prediction process.

**Cost.** Such a batch may load experts that it does not read. They fit the cache.

**Test.** `test_only_a_large_batch_of_a_small_model_loads_its_experts_before_routing` in `tests/serving/test_predictor.py`.
