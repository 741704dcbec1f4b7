# One region that was cut off from its peers, or full, stopped all saves

**Found by.** A tester (a model), on a running cluster.

**Symptom.** With one storage peer in each of three regions, the other two regions saved nothing, and status had no warning.

**Cause.** A save waited for the third domain as long as that one counted as available. A cut-off node was never recognised among only three inbound ones, and a full one counted as available.

**Fix.** A save [never waits for the third domain](../domain-rule.md#the-third-share-while-a-domain-is-away). One of three holders counts as cut off if the other two reach each other, and status names a domain that is cut off or full.

**Cost.** The saves count as under-replicated until their merge.

**Tests.** `tests/deterministic/test_domain_outages.py`, `tests/coordinator/test_isolation.py`.
