# A clinic with a withdrawn founding invitation became a member for good

**Found by.** A model, whose test for [the late claim](late-claim-ends-witness-majority.md) saw no revocation.

**Symptom.** A standby accepted a founding token that the other machine had withdrawn. The clinic joined at the ledger's first start and trained. Its claim arrived later, and left its key alone.

**Cause.** A machine's withdrawals entered the ledger up to a second after the epoch's start. A clinic that joined in that second looked like a member of a network without invitations.

**Fix.** The coordinator applies its withdrawals and claims before it opens any session.

**Cost.** None.

**Test.** `test_a_late_invalid_claim_keeps_the_witness_majority` in `tests/enrolment/test_withdrawn_witnesses.py`
