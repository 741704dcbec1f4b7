# Split claims stall a recovery if their first reads fail

Found by a tester (a model). Two replacements had joined on different coordinators, whose enrolment ports were blocked for 40 to 70 s. The ledger stayed down after
the ports opened, and both replacements logged that their next attempt would follow in 26 minutes.

A coordinator closes a witness's connection while it lacks the claim. A few refused handshakes use up that witness's reconnections, and only a refusal repeats the read.

**Open, and no fix was tried.** The coordinator could keep such a connection without a vote until the read succeeds.

Expected failure: `tests/known_issues/test_unread_claims.py`. It covers the stall with closed ports, but not the back-off after they open.
