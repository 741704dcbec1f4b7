# A long round gets more than one byte allowance

Open. A model found it while testing or reviewing 0.1.0. No fix has been tried.

A round that outlasts its interval and two deadlines, as in a ledger outage, can exceed 10% of a full-model exchange.

`ByteBucket.record_reading` refills the bucket after each period, even if no round has closed.

The expected failure is `tests/known_issues/test_long_round_allowance.py`.
