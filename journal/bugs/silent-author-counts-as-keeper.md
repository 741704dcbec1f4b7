# `under_replicated_count` was 0 just after an author's power loss

**Symptom.** Status reported 0 while a silent author's seeds were needed for an unmerged contribution to survive a holder's loss.

**Cause.** The confirmation asked only the clinics that are eligible as holders. An author that accepts no connections is not, but counts as a keeper.

**Fix.** It asks every live clinic that holds a blob or keeps seeds. That costs 360 bytes of spare tokens for each such author, while its contribution is unmerged.

**Test.** `tests/deterministic/test_confirmed_status.py`
