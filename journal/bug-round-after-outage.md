# The round after a coordinator outage omits clinics

Open. A model found it while testing or reviewing 0.1.0. No fix has been tried.

A round that becomes due during the coordinator's network outage closes before many clinics have reconnected. In one run, it merged the work of 11 of 20 clinics.

The round proceeds once a witness majority is back, while other clinics still back off.

The expected failure is `tests/known_issues/test_round_after_outage.py`.
