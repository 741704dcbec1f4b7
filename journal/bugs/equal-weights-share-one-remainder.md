# Releases with equal weights shared one remainder

**Found by** a model that read the ledger's state. A merge between two releases rounded to zero, and a rollback to the later one restored the earlier one's remainder, which lacks that merge.

**Cause.** Released versions were keyed by the digest of their weights. The same held for two cohorts of one release.

**Fix.** A head with another remainder than that entry's gets an entry of its own, which a rollback restores. `release_created` lists those lineages, so earlier records replay as before. Clinics still serve the shared entry.

**Cost.** One more held remainder in that case. A release from before 0.6.0 keeps the shared one.

**Test.** `test_rollback_restores_the_remainder_of_a_release_with_equal_weights` in `tests/coordinator/test_last_copies.py`.
