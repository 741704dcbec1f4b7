# A promotion froze a fit without notes

Found by a tester (a model). A clinic whose export directory was empty at a promotion went on serving that fit after its notes returned.

- **Cause:** The release was fitted to whatever notes there were, and a later promotion reused the stored fit.
- **Fix:** A clinic that has had notes, in this process or by its stored personal parts, waits for them and reports `bad_export`. A fit without notes is marked, and is not reused once there are notes.
- **Cost:** That clinic keeps its previous model until its notes return. A wiped clinic without notes cannot be told from a new one.
- **Tests:** tests/enrolment/test_served_bounds.py.
