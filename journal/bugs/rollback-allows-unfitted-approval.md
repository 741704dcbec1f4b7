# After a rollback, a clinic with missing exports approved an unfitted model

**Found by.** A tester (a model).

**Symptom.** With its exports unmounted, a clinic restarted across a rollback and once more, and then adopted a promotion at once. 49 of 119 approved labels differed.

**Cause.** Only the stored fit showed that the clinic had had notes, and the rollback replaced it with the initial parts.

**Fix.** The stored fit has the optional field `has_had_notes`. The ledger's list of trainers covers a lost disk, but not a clinic that has seen no round.

**Cost.** 15 bytes in that file.

**Test.** `tests/clinic/test_missing_notes.py`. On the tester's cluster the clinic waits for its notes, and no label differs.
