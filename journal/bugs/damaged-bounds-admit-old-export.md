# A damaged record of served versions admitted an outdated export

**Found by.** A model that listed the kinds of stored file for the damage tests.

**Symptom.** After one flipped bit in a stopped clinic's `served/v1.bounds`, `serve --config` answered at the clinic's address with an export that was rounds behind.
With the intact file it refuses.

**Cause.** A damaged record read as a missing one, which means no bound. `served/v1.replacement` was read in the same way.

**Fix.** `serve` verifies both files first, and names a damaged one. A clinic still ignores it, because the ledger bounds its versions.

**Rejected.** Refusing an empty or zeroed file too. The record is not fsynced, so an ordinary power failure would stop `serve` when it is needed.

**Cost.** After such damage, the operator deletes the file before `serve` starts.

**Test.** `tests/enrolment/test_damaged_bounds.py`, on real processes. It fails without the fix.
