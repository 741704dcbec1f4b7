# An erased note's embedding stayed on a large site's disk

Found by a model that read the runbook, which had a manual step for it. The neural model's cache dropped deleted notes only if the sample had all of the clinic's notes.
A larger site kept up to 32,768 embeddings of earlier samples, and cannot tell which of them were deleted without hashing every note.

**Fix.** After a start, and whenever the exports' notes have changed, the first full sample replaces the cache's content. Rotations without a change still add to it.

A second tester found that the fit of an earlier model's release opened its own cache on the directory, whose records the trainer never deleted. A process now has one cache for each directory.

**Cost.** After each change, the notes that a rotation brings back are encoded again, within the rotation's tenth of a core. That concerns only sites whose notes exceed the sample but fit into the cache. It was not measured.

**Test.** `test_note_that_a_large_site_deletes_leaves_the_disk` in `tests/model/neural/test_embedding_cache.py`.
