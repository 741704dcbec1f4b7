# The repair of a lost blob waited for request tokens

**Found by** a tester (a model), as a slow repair after 11 blob losses in one hourly round.

**Symptom.** On three clinics without tokens, a lost copy stayed under-replicated.

**Cause.** A clinic that had held the blob earlier in its session took the new copy's `Held` for a repeat. Repeats need tokens, and are dropped without any,
so the coordinator could not learn of the copy before the next refill.

**Fix.** `Lost` makes the next report of its pins a first one.

**Measured** on three clinics, after contributions had used up their tokens. Before, the second loss took 15 s, and the third was not repaired in 44 s. Now each of six took under 5 s.

**Cost.** Tokens no longer bound the reports of a disk that loses each new copy.

**Test.** `test_blob_that_is_lost_repeatedly_is_repaired_without_tokens`.
