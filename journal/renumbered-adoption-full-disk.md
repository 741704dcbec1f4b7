# A clinic that restarted on a full disk refused its intact approved model

**Found by** a tester (a model), in 2 of 2 runs on a full tmpfs.

**How it showed.** X serves v1 on a full disk, the operator runs `promote v1 --clinic Y`, and X restarts. Its default
channel answered 503 `still fetching release v1`, although its weights and manifests were intact.

**Cause.** The coordinator records X's renumbered adoption itself. `_serve_adoption` had to rewrite `v1.adoption.json`
before it served the model.

**Fix.** `_store_adoption` accepts a failed write if nothing is served and the stored adoption has the same model digest.
The scrub repeats the write. Ignoring every failure was rejected on reading: `export --offline` could then export the
previous release while the clinic serves the next.

**Cost.** Until the disk has space, `export --offline` gives the same model under its previous version number, or refuses
if the new bound could be recorded.

**Test.** `tests/faults/test_renumbered_adoption.py`.
