# A cut-off clinic that returns at another peer address stays cut off (open)

**Found by.** A tester, which is a model.

**Symptom.** After a restart with another `listen_address`, the clinic was live, but no record of 18 rounds named it as a holder. Nothing saved was lost.

**Cause.** `_redial_peer` keeps dialling the old address. An isolated clinic gets no role, so no peer learns the new one.

**Fix.** None was attempted, for lack of time. The coordinator could send the new address to each peer that reports the clinic as unreachable.

**Test.** `tests/known_issues/test_changed_peer_address.py`
