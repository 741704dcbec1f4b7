# `leave` gave up the last reachable copy

**Found by** a tester, which is a model.

**Symptom.** `leave` succeeded while the other two holders were cut off, and 8 or 9 retained versions had no reachable copy.

**Cause.** The coordinator trusted their idle leases. `revoke` had the same bug, and its fix was not applied to `leave`.

**Fix.** Before it revokes a leaving clinic, the coordinator asks every other holder of its blobs, and counts only those that answer.

**Cost.** One round trip and 360 bytes for each of these holders.

**Test.** `tests/coordinator/test_unreachable_holders.py`
