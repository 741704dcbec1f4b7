# The coordinator made and sent the founding witnesses' private keys

**Found by.** A model that compared the documentation's promises. A tester, also a model, suspected the copies on standbys.

**Symptom.** The privacy page says that private keys are never sent, but `join` received one. An early backup or standby kept the keys, and gave a running witness's key to a second `join`.

**Cause.** The genesis record named the witnesses' keys, so `init` had to make them.

**Fix.** The genesis record has a random placeholder for each witness, which still tells networks of one name apart. Every witness makes its key on site, and its
claim enrols it. In a network that 0.1.0 created, a witness that has yet to join replaces its genesis key, and standbys delete their key files too.

**Test.** `tests/enrolment/test_credentials.py`, `tests/enrolment/test_registrar.py` and `tests/upgrade/test_released_credentials.py`
