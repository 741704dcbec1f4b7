# A late claim ended the witness majority

**Found by.** A model, by reading the code.

**Symptom.** A founding witness was enrolled without its claim, which was on a stopped standby and had a withdrawn invitation. The standby started while
another of the three witnesses was off. The claim revoked the second voter, and the ledger stopped.

**Cause.** Only `revoke` and `join` checked the majority. A valid claim that replaced a running witness had the same fault.

**Fix.** A claim that revokes a connected or provisional witness key waits until a majority of the others answers. An invalid claim's clinic key is revoked at once.

**Cost.** That witness votes until then, as after a refused `revoke`.

**Test.** `tests/enrolment/test_withdrawn_witnesses.py` and `tests/enrolment/test_registrar.py`
