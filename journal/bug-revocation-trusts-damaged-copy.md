# A revocation relied on a damaged copy (partly fixed)

Found by a tester (a model), in 4 of 4 runs on a cluster. One bit of one of a release's two copies was flipped, and the scrub had not reached it.
`revoke` of the other, healthy holder succeeded at once, and the release was lost.

**Cause.** The remaining holder's report counted as a copy once its process answered. Nobody read the blob.

**Fix.** After the exclusion, each clinic that would keep the only copy of a blob verifies it (`ConfirmSession.digests`, an optional field that older releases ignore).
A damaged copy is dropped, and the revocation waits for repair as for any last copy. The first version of the fix delayed the exclusion of B in `revoke A B`
by the verification for A. Now every named clinic is excluded first.

**Cost.** Each such holder reads those blobs, and receives their digests. The key of an excluded clinic stays valid for up to about 10 s longer for each named clinic.
`--discard-copies` skips the verification.

**Still open.** A copy counts as intact without verification in these cases:

- Its holder does not finish reading within 10 s, but still answers. Without the timeout, a stalled disk would keep a stolen key valid.
  Damage that is found before the timeout is reported at once.
- Its holder runs 0.2.1 or older.
- Two other copies remain, or the revoked clinic is silent at that moment.
- In `revoke A B`, the last repair that only B's revocation requires completes during the confirmation's round trip.

**Tests.** `tests/faults/test_revocation_with_damage.py`, on a cluster, and `tests/coordinator/test_revocation_order.py`.
`tests/known_issues/test_revocation_verification_timeout.py` is the expected failure for the timeout.
