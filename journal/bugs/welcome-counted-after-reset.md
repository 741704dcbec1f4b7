# A plain restart waited five minutes for the byte allowance

Found by a model, in the test of the upgrade from the first release. On 7 clinics with the built-in model, a clinic that was restarted after its first session waited 303 to 315 s before it dialled.

- **Cause:** The coordinator reset the clinic's reconnection count before it sent the Welcome. The clinic then counted the Welcome, which exceeded a small network's burst.
- **Fix:** The reset follows the Welcome.
- **Cost:** None.
- **Tests:** tests/upgrade/test_first_release_order.py.
