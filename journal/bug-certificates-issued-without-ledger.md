# A withdrawn witness invitation works while the ledger is down

**Status.** Open in part.

**Found by.** A model's final check.

**Symptom.** A standby or restored coordinator that has a founding or `--recover` invitation, and missed its withdrawal, accepts it and issues certificates.

**Cause.** These invitations are what starts the ledger, so they cannot wait for it.

**Fixed so far.** Such a witness [neither displaces a voter nor counts in a recovery](bug-withdrawn-witness-completes-recovery.md) whose log has the withdrawal.
[The keys are revoked](bug-claims-not-checked.md) once the ledger has the claim.

**Why `join` cannot refuse it.** With every other node off, the machine's files and traffic are the same whether or not another machine has withdrawn the invitation. A valid one
must work there, because after an expiry of all certificates no witness can connect. For the same reason a recovery cannot tell if no answering witness has the withdrawal.

**Rejected.** Accepting only invitations issued since the coordinator's start would void the tokens that operators hold at every restart and upgrade. A partitioned machine would still accept a withdrawn one.

**Test.** `tests/known_issues/test_stale_credentials.py`, an expected failure.
