# An inactive coordinator accepted a revoked API token

**Found by.** A model, while it fixed [the coordinator's tokens](revoked-api-token-revived.md).

**Symptom.** A coordinator that missed a revocation answered that token's requests for what it had locally, such as `/metrics`. It could be waiting
for witnesses, a cut-off standby, or a cut-off coordinator that had been replaced without knowing it.

**Cause.** It checked its own copy of the ledger, and could not tell whether that was stale.

**Fix.** A scoped token gets data only under a lease: a majority of the witnesses has confirmed the epoch in the last 30 s. A new epoch confirms no revocation in its first 30 s.
A standby asks the active coordinator for each answer. Every other case gets 503.

**Failed attempt.** A plain refusal hid the dashboard's alarm in the outage that it reports. The 503 now carries the alarm, so a revoked token can still
learn which witnesses and hosts are missing, and the other coordinators' addresses.

**Rejected.** A confirmation for each request costs an open dashboard an estimated 7 MB an hour, which is a small network's whole allowance. The lease costs at most 0.25 MB, and nothing while records are committed.

**Cost.** Without the ledger, or with the allowance used up, only the main token reads metrics. `token revoke` takes up to 30 s just after a restart or takeover. A standby's scrape with a scoped token costs one confirmation, about 2 kB.

**Test.** `tests/enrolment/test_stale_coordinators.py`
