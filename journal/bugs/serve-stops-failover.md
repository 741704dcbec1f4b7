# `serve` in a client's list ended its failover

**Found by** a tester, which is a model.

**Symptom.** A client that had seen `approved` got 400 from a `serve` with an unapproved export, and never asked the next clinic.

**Cause.** `serve` answered `bad_request` where a clinic answers `not_promoted`, and the client skips only the latter.

**Fix.** `serve` answers 409 `not_promoted`, or `approved_only` in the opposite case. The client skips both.

**Cost.** The status of these two refusals changes from 400 to 409.

**Test.** `tests/enrolment/test_served_bounds.py`
