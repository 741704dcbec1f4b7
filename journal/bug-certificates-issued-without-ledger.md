# A withdrawn witness invitation works while the ledger is down

**Status.** Open in part. [The keys are revoked](bug-claims-not-checked.md) once the ledger runs.

**Found by.** A model's final check.

**Symptom.** A standby or restored coordinator that has a founding or `--recover` invitation, and missed its withdrawal, accepts it and issues certificates.

**Cause.** These invitations are what starts the ledger, so they cannot wait for it.

**Fixed so far.** Such a witness [no longer votes](bug-replacement-counts-as-founding-witness.md) in a recovery whose log has another key for its name. It can still take the
real witness's connection, and its answer counts toward a start with all witnesses.

**Not fixed.** Reading the withdrawals from the witnesses that do answer would narrow this, but those may have missed them too. That was not attempted.

**Test.** `tests/known_issues/test_stale_credentials.py`, an expected failure.
