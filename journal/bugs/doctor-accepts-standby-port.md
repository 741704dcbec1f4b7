# `doctor` passed a clinic that could not reach the active coordinator

**Found by** a tester, which is a model.

**Symptom.** A firewall blocked the active coordinator's port, the clinic could not join, and every check was `ok`. A revoked witness passed too.

**Cause.** The check ended at the first address that answered, here the standby. Membership was checked only for the clinic's key.

**Fix.** Every address is tried. A silent one fails the check if its host answers on the enrolment port. A stopped standby is named, and passes. The witness's key is checked too.

**Cost.** A few more handshakes for each run of `doctor`.

**Test.** `tests/enrolment/test_doctor.py`
