# The upgrade from the first release stopped predictions

Found by a tester (a model). In the runbook's order, a witness's clinic answered 503 after `serve` was stopped.

- **Cause:** Clinics of that release store only the experts that they have used. An upgraded clinic needs all of them, and their holders still spoke the old protocol.
- **Fix:** The runbook has an order for that release: every clinic exports first, and `serve` answers until the upgraded clinic is ready.
- **Cost:** Every clinic runs `serve` during that upgrade, not only the witnesses' clinics.
- **Tests:** tests/upgrade/test_first_release_order.py. With the general order, it gets no prediction.
