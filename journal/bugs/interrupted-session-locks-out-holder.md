# One interrupted session locked a holder out for up to an hour

- **Found by** a tester (a model), in a soak of the operator's commands with hourly rounds.
- **Symptom.** A clinic was killed in a takeover, or restarted twice in a ledger outage, or a coordinator was killed just after its start. The clinic then logged "the next attempt follows in 3660 s".
- **Cause.** A Hello lists every held blob, and alone exceeds the burst of 6 to 19 kB. Only a reset on a session cleared that count, and the count forbade the dial. The coordinator counted the Hello too, and so could block the host of a witness that the resetting commit needed.
- **Fix.** Only handshakes delay a dial. The sum of handshakes and sessions delays the Hello, for as long as it delayed the dial before. Meanwhile the clinic reports the interrupted session's full size, unless the same epoch has metered it. The reset follows a commit that includes this report, and releases the Hello. The coordinator counts a session against a host only if the bucket has no room for it.
- **Cost.** One more commit after an interrupted session. With an empty bucket, up to one more burst of handshakes for each link.
- **Rejected.** Exempting the first Hello: a second interruption would lock the clinic out again, and the reserves hold only one.
- **Test.** `tests/deterministic/test_interrupted_sessions.py`.
