# `accept-loss` had no actor

**Found by** a tester (a model). The audit trail had no actor, time or reason for a consent that let the ledger start.

**Cause.** The core attributes operators' records, and it does not run before an epoch.

**Fix.** The API attributes the record, and the gate keeps it until the epoch's first commit. It costs nothing.

**Test.** `test_recovery_waits_for_consent_and_then_numbers_only_rise` in `tests/faults/test_stale_recovery.py`.
