# Founding witnesses ran without being enrolled, until their certificates expired

**Found by.** A tester (a model). It was a regression of [the keys made on site](founding-keys-sent.md).

**Symptom.** The coordinator was restored from `init`'s backup between the witnesses' `join` and the first start. The network looked healthy, but every renewal was refused, and after one
certificate lifetime the coordinator could not start.

**Cause.** The claims were lost. The coordinator admitted a witness without keys, and nothing enrolled it.

**Fix.** The active coordinator enrols the key of a connected witness that has had none. The enrolment is provisional: a claim that arrives later confirms it, replaces it with its own
key, or revokes it if its invitation was withdrawn. `majority_required` now also asks for a new host for a revoked witness, where it had asked to start it.

**Test.** `tests/enrolment/test_registrar.py` and `tests/enrolment/test_credentials.py`
