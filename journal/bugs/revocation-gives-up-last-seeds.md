# After a coordinator's restart, `revoke` gave up the last copy of a seed

**Found by.** A tester (a model), on a running cluster.

**Symptom.** The author was stopped, and one holder had lost its disk. `revoke --keep-contributions` of the author ended at once, and the saved contribution was lost.

**Cause.** For a clinic that had not connected in the epoch, only the blobs with it as a holder of record needed verified copies elsewhere.

**Fix.** So do the contributions that it has written or may have a key share of, and those with an envelope that it has yet to open.

**Cost.** The revocation of such a clinic waits for one more verification.

**Tests.** `tests/coordinator/test_domain_rule.py`.
