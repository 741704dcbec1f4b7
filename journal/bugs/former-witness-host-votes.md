# `--recover` on former witness hosts lost a saved contribution

**Found by.** A tester (a model).

**Symptom.** Two witnesses and the coordinator were lost, and `--recover` gave the witnesses back to their earlier hosts. The ledger started without the only
witness that had the last records, and overwrote a contribution that had got 201.

**Cause.** `join` made a new key, but kept the old database with its vote. The recovery counted two old disks, and its quorum covers one.

**Fix.** With a new key, `join` writes the empty file `state/witness.rekeyed`. Before its next request the witness marks its log as a non-voter's, and removes the file. The log
stays, because after an expiry of all certificates it is the ledger.

**Cost.** Without the ledger, an expired key cannot be told from a revoked one. So after `--recover` of two witnesses with expired certificates, the start needs all five to answer.

**Test.** `tests/enrolment/test_recovered_witnesses.py`
