# Split claims stall a recovery if their first reads fail

Found by a tester (a model). Two replacements had joined on different coordinators, whose enrolment ports were blocked for 40 to 70 s. The ledger stayed down after
the ports opened, and both replacements logged that their next attempt would follow in 26 minutes.

A coordinator closes a witness's connection while it lacks the claim. A few refused handshakes use up that witness's reconnections, and only a refusal repeats the read.

**Fix.** The witness keeps its connection, without a vote or a lease. The coordinator repeats the read after each tenth of the wait, until every address has answered once for that key.
If an enrolment port fails, it asks on the port that a standby needs anyway.

**Measured**, one run each. With the enrolment ports blocked, the ledger started during the block. With both ports blocked for 40 s, it started after they opened, and no witness backed off.

**Cost.** The advice is in the coordinator's log and status instead of the witness's log. A silent coordinator delays such a recovery by a second timeout of 5 s.

**Tests.** `tests/enrolment/test_split_claims.py` and `tests/deterministic/test_unread_claims.py`.
