# A forked ledger with a later snapshot replaced the other one silently

**Found by** a model that read the recovery. After a restore of all other disks and two further snapshots, a returning witness or standby dropped its committed records without an alarm.

**Cause.** A snapshot needs no predecessor, so a copy that ended before it found no contradiction.

**Fix and cost.** See [the comparison](../forked-ledgers.md).

**Tests.** `tests/deterministic/test_forked_ledger.py`, for a witness, a standby and a starting coordinator.
