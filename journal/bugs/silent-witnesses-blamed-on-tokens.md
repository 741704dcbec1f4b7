# A replaced coordinator blamed its silent witnesses on the byte allowance

**Found by** `test_replaced_coordinator_confirms_no_read` in `tests/deterministic/test_ledger_copies.py`, once other changes had shifted its token level. Status answered "unconfirmed, ask again later"
instead of `ledger_unavailable`. Nothing was confirmed wrongly.

**Cause.** One call that waited for tokens counted as the reason, although four witnesses had got theirs and were silent.

**Fix.** The allowance is blamed only while the witnesses that are not stalled are a majority. It costs nothing.
