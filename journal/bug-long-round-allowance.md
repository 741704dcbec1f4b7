# A long round got more than one byte allowance

Fixed in part. **Found by** a model that reviewed 0.1.0.

**Cause.** The token bucket was refilled after each period, even while a round was open, as in a ledger outage.

**Fix.** An open round's bucket is not refilled, also after a takeover. Reconnections continue within the back-off, so the round can still close.

**Still open.** Probes and dials continue during an outage. No protocol can bound them: one that resumes after an outage of any length must keep sending. Doubling their
interval in each period would make the sum grow more slowly, but would delay the recovery by as long as the outage, so it was not done.

**Tests.** `test_open_round_admits_at_most_one_allowance`. The expected failure is in `tests/known_issues/test_allowance_overruns.py`.
