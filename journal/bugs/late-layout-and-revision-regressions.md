# A form's answer denied the list below it, and a zero date outranked corrections

Found by a model tester, as regressions of the new rules for layouts and revisions.

`Allergies`, `Denied` and `- chest pain` on three lines got acuity 3 instead of 1. A lone denial counted as an answer only after a colon or a question mark. It now does after any line that ends no sentence, which keeps the findings when in doubt.

MySQL's `0000-00-00 00:00:00` in `updated_at` was unreadable, and so ranked as the newest revision. It and pandas' `NaT` now count as empty.

**Tests.** `tests/text/test_line_breaks.py`, `tests/data/test_row_order.py`.
