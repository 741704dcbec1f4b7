# Versions went backwards for a caller without state

Found by a model that read the docs. `serve` in a clinic's place answered with older versions, as does a clinic that is behind another.

- **Cause:** `serve` knew nothing of the clinic's answers, and a clinic knows nothing of another's.
- **Fix:** A clinic writes its heads to `served/` before it serves them, and `serve --config` refuses an older export. The Python client sends its versions by default.
- **Cost:** One small write between each batch of downloads and its installation, awaited for at most 0.25 s. After a crash, `serve` may refuse the clinic's own offline export.
- **Tests:** tests/serving/test_version_bounds.py, tests/enrolment/test_served_bounds.py, and for the limit tests/serving/test_stateless_caller.py.
- **A limit, [without a fix](../served-bundle.md#a-caller-without-state):** A caller reads version 5 at clinic A, and then sends a request without versions to clinic B, which is cut off at version 4. B cannot tell this from a run in which version 5 does not exist, and in that run it must answer, because a cut-off clinic predicts. Only state in the caller separates the two runs.
- **Checked again, by argument:** A read that asks the coordinator, and a lease, both make B refuse while it is cut off. Delaying version 5 until every clinic has it lets one absent clinic stop all updates, and a cookie is state in the caller. Ordering the answers of two nodes that cannot communicate, while both answer, is impossible. tests/known_issues/test_stateless_versions.py is the expected failure.
