# `revoke A B` gave up the copy of A in reliance on B

**Found by.** A tester, which is a model.

**Symptom.** B reached the coordinator but no peer. A was revoked at once, the command waited for B, and `--discard-copies` lost a release.

**Cause.** The coordinator learned of one name at a time.

**Fix.** Each request names the clinics that follow, and their copies do not count.

**Test.** `tests/coordinator/test_revocation_order.py`
