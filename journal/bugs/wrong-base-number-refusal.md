# The refusal of a wrong base number ended no submission

**Found by** a model, for a `base_version` more than 64 above the last. A negative number, and that of a version with another digest, had the same effect.

**Symptom.** A submission waits at one clinic. Its retry with the wrong number gets 409 at another, and the first is then saved.

**Cause.** These refusals were not recorded, because that had made `test_backlog_of_declarations_drains_within_the_allowance` miss its limit.

**Fix.** A refusal is recorded if any version in the state has its `base_digest`. For `unknown_base`, the clinic asks for the record in a second declaration, and
only if a client awaits the 409.

**Failed attempt.** Recording them all passed that test with its eight seeds, and missed the limit with seed 113 a few commits later.

**Cost.** A ledger record and 0.5 s for each such 409, and a round trip for each `unknown_base`.

**Test.** `test_refusal_of_a_wrong_base_number_ends_the_submission_with_the_valid_one`, on a cluster.

The other order, in which the delta is already saved, has [its own entry](wrong-base-number-denies-save.md).
