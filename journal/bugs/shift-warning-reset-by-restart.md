# Any restart of a clinic ended its shift warning

**Found by.** A model's review of the docs, and a tester, which is a model.

**Symptom.** A restart for any reason accepted reversed labels as the new baseline. After a deliberate rollback, the warning blamed the exports.

**Cause.** The baseline was only in memory. At a clinic without test notes, a round without its report also ended the warning.

**Fix.** The clinic keeps the baseline in `state/shifts`, and reports its shifts with every round that it finishes. The coordinator names the rollback for a shift that begins with the first score after one.
Resetting the baseline at a rollback was rejected: a rollback is the usual response to a bad export, and would end the warning while the export is still bad.

**Test.** `tests/clinic/test_shifts.py`, with a restart of a real clinic, and `tests/coordinator/dashboard/test_history.py`.

**Cost.** One write of under 1 kB a round, without fsync. To accept a change, the operator now deletes that directory. A lost disk, or a power loss that damages the file, still resets the baseline.
