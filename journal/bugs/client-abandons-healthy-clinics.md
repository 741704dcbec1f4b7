# The client abandoned healthy clinics

Found by a tester (a model). It stopped at one expired certificate, and timed out on large requests.

- **Cause:** A certificate error ended the call, and each attempt had only a share of the timeout.
- **Fix:** It skips an untrusted node, and asks the next node in addition to a slow one.
- **Cost:** A slow request may run at several clinics.
- **Tests:** tests/clinic/test_client_failover.py.
