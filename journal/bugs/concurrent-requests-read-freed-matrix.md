# Concurrent requests computed with a freed matrix

**Found by.** A tester, which is a model, before the release.

**Symptom.** On Python 3.12, `transformer` requests that overlapped after a promotion or a start got wrong labels, or `invalid_output`. That happened in 4 of 5 starts of `peermoe serve`.

**Cause.** `cached_property` has no lock from Python 3.12. Two threads packed the same matrix, and the second result replaced the first. The kernels' description held only the first array's address. The tests run on 3.11.

**Fix.** A description retains every array whose address it holds.

**Cost.** None. Threads may still pack a matrix twice, with equal results.

**Test.** `tests/model/transformer/test_kernels.py` removes the cached arrays, as the second thread does.
