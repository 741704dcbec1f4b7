# A second `serve --config` answered with lower versions

**Found by** a tester, which is a model.

**Symptom.** One address answered with version 8 from another clinic's export, and after a restart of `serve` with version 3 from its own.

**Cause.** `serve` compared its file with what the clinic had served, but recorded nothing itself.

**Fix.** It records its versions in `served/v1.replacement`, which the clinic deletes when it records a new version. The clinic's own record is the wrong file for this: an approved version in it would make `export --offline` demand a release that the clinic never had.

**Cost.** After a newer export of another clinic, the clinic's own export is refused at that address. Nothing is recorded if the clinic has never created `served/`, because `serve` may run as another user.

**Test.** `tests/enrolment/test_served_bounds.py`

**Regression.** The first fix recorded the versions before `serve` listened, so a start that failed on a used port blocked the clinic's own export. A second tester found that.

**Expected failure** for the open part: `tests/known_issues/test_unrecorded_versions.py`.
