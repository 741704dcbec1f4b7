# Unchanged notes did not reproduce an approved fit

**Found by.** A tester (a model).

**Symptom.** A clinic's glucose column became empty before a promotion. After a disk loss, `approved` answered 503 `approval_lost`.

**Cause.** The [kept unit checks](unit-check-lost-without-notes.md) enter the ledger's digest, and were lost with the disk.

**Fix.** A release omits a kept check that cannot change an answer. A refit tries up to 1,024 subsets of its unchecked columns as incompatible, and the digest identifies the lost one.

**Rejected.** Leaving kept checks out of the digest would change the answers under one version.

**Open.** A kept written unit of an unknown quantity is free text, which no search finds. The ledger would have to store it, but a clinic's text does not leave the clinic. Two ways to keep the unit out of a release were considered, and not built. Without the check, `approved` would read a value in another unit as the column's. Refusing every written unit would withhold mild labels for the clinic's usual cells, also without a disk loss.

**Test.** `tests/clinic/test_missing_notes.py`, with an expected failure for the open case. The tester's cluster gives the same answer after the loss.
