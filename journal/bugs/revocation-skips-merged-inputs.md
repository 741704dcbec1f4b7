# A revocation did not wait for a merged input of a remainder

**Found by.** A model, by reading the code. It was reproduced on the coordinator's core, not on a cluster.

**Symptom.** While an author and the holders of its merged contribution were all being revoked, the last holder's revocation did not wait for a copy. A deferred remainder still needed that contribution.

**Cause.** `awaits_copies` skipped every contribution of such an author, but only unmerged ones are retired.

**Fix.** It skips only unmerged contributions.

**Cost.** That revocation waits for one more copy.

**Test.** `tests/coordinator/test_last_copies.py`
