# Empty founders let a coordinator start on an old ledger

**Found by** a tester (a model). Four witnesses were added while two founders were down. The domain of the other three founders was rebuilt with empty disks, and its coordinator
started from the two stale ones. All nodes followed it, and a third of the ledger was gone. With five empty founders, it would have founded a new ledger.

**Cause.** The answers of all known witnesses counted as a quorum, however many were empty. Witnesses and standbys then replaced committed batches, because the fork had the higher epoch.

**Fix and cost.** An empty majority [proves nothing](../recovery-proof.md), so that start needs the added witnesses or `accept-loss`. Witnesses store the committed index (schema 5), and they and the standbys
keep a contradicted log and raise the alarm until the operator consents. The tester's scenario now keeps all 135 records.

**Tests.** `tests/ledger/test_recovery_proof.py`, and `test_domain_disks.py` and `test_unproven_recovery.py` in `tests/deterministic`.
