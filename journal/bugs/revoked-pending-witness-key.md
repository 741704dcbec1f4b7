# After a failed `join`, a host could never replace its witness

**Found by** a tester, which is a model, on real processes. A `join` timed out while another witness was paused, and its record committed later.
The operator began again with `revoke` and `invite`. Every `join` on that host then failed with `revoked`.

**Cause.** `join` keeps `witness.new` so that a lost answer can be repeated, and offered that key although it had been revoked since.

**Fix.** If a stored `witness.new` is refused as revoked, `join` replaces it and asks once more. It costs one request.

**Test.** `tests/enrolment/test_repeated_witness_replacement.py`, which is the tester's case.
