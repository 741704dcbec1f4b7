# A return to an earlier release can give its unit to a later one

Open. Found by a model tester, as a regression of the rule that a release keeps the last declared unit. A clinic changed to the network's unit and deleted its entry, against the manual.
After a return to the earlier release and back, the later one read the old unit, and under-triaged 36 of 36 urgent records.

**Cause.** `update_release_spec` takes the last served release's unit for the last declared one. **Next step.** Store the last declared unit of each column by itself, with the promotion at which it was seen.
The rule stays, because without it the documented removal of a column changes an approved unit.

**Test.** `tests/known_issues/test_returned_release_unit.py`, an expected failure.
