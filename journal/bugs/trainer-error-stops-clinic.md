# A trainer error stopped a clinic or dropped an export

Found by a tester (a model). An exception in `set_notes` ended a starting clinic, or lost new notes.

- **Cause:** The start did not catch it, and notes counted as adopted before the call.
- **Fix:** The error is reported, and adoption is retried.
- **Cost:** A persistent error is reported in every round.
- **Tests:** tests/clinic/test_restored_answers.py, tests/clinic/test_initial_personalisation.py.
