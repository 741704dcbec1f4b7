# Concurrent requests computed with a freed matrix

**Found by.** A tester, which is a model, before the release.

**Symptom.** On Python 3.12, `transformer` requests that overlapped after a promotion or a start got wrong labels, or `invalid_output`. That happened in 4 of 5 starts of `peermoe serve`.

**Cause.** `cached_property` has no lock from Python 3.12. Two threads packed the same matrix, and the second result replaced the first. The kernels' description held only the first array's address. The tests run on 3.11.

**Fix.** A description retains every array whose address it holds. The other callers of the kernels already did. The lazy attributes that a model's threads share are a `LockedProperty`, which locks as Python 3.11 did. Otherwise two threads could also load the transformer's encoder or open the neural embedding cache twice.

**Cost.** A thread waits for another's first use, as on Python 3.11.

**Test.** `tests/model/transformer/test_kernels.py` removes the cached arrays, as the second thread did. `tests/model/test_lazy.py` overlaps two first uses. Both fail without their fix on Python 3.11 too.
