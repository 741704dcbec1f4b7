# Keys that were certified without the ledger escaped its checks

**Found by.** Testers, which are models, and a model's final check.

**Symptom.**

- A standby or a restored backup accepted a used or withdrawn founding or `--recover` token while no coordinator was active. Its keys were
  never revoked if the token had been used before, or if the ledger then ran on another machine.
- A withdrawn token that a member used revoked the member's own key.
- A claim on a stopped machine was replayed at its next takeover. It enrolled a revoked clinic, and revoked the replacement witness.

**Cause.** A claim stayed in one machine's files until that machine was active, and was compared only with the invitations' cutoffs. The coordinator admitted any unrevoked key that the CA had certified.

**Fix.** A standby forwards its claims. Each ends with its keys enrolled or revoked, and a key that the ledger had already enrolled is left alone. A revocation or a
witness's enrolment records `claims_withdrawn`, which voids older claims wherever they are. Until a claim arrives, the coordinator refuses its keys.

**Still open.** [A machine without the ledger issues the certificates](../enrolment.md#identifiers-instead-of-times).

**Cost.** If the machine with a valid claim is lost before the ledger runs, that clinic needs a second `invite` and `join`.

**Failed attempt.** At first `revoke` voided a witness's claims together with its invitations, before the majority check. A refused revocation in the second after the
founding then ended the majority. The claims are now voided with the keys.

**Test.** `tests/enrolment/test_credentials.py` and `tests/enrolment/test_registrar.py`. The testers' cases for `--recover` passed before this fix only because their standby
was copied before the invitation. With a later copy all three failed, and now pass.
