# The client stopped at a clinic without a promoted release

Suspected by a tester (a model), and reproduced in a test. After one approved answer the client asks every clinic for `approved`, and raised at the first that had no promotion.

- **Cause:** 409 `not_promoted` ended the call.
- **Fix:** That clinic is skipped. The error is raised if no clinic is left. The approved version was already sent, and never went backwards.
- **Cost:** None.
- **Tests:** tests/clinic/test_client_failover.py.
