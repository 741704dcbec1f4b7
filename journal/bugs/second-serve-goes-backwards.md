# A second `serve --config` answered with lower versions

**Found by** a tester, which is a model.

**Symptom.** One address answered with version 8 from another clinic's export, and after a restart of `serve` with version 3 from its own.

**Cause.** `serve` compared its file with what the clinic had served, but recorded nothing itself.

**Fix.** It records its versions in `served/v1.replacement`, which the clinic deletes when it records a new version. The clinic's own record is the wrong file for this: an approved version in it would make `export --offline` demand a release that the clinic never had.

**Cost.** After a newer export of another clinic, the clinic's own export is refused at that address.

**Test.** `tests/enrolment/test_served_bounds.py`

**Regression.** The first fix recorded the versions before `serve` listened, so a start that failed on a used port blocked the clinic's own export. A second tester found that.

**After a disk loss.** The first fix recorded nothing without `served/`, because the clinic could not write to a directory that root had created. `serve` now creates the missing directories and gives them to the owner of their parent, or of the clinic's key if root owns the parent. A user who can neither write there nor change the owner gets a warning, and `serve` still answers, as on a full disk. `tests/serving/test_replacement_bounds.py` tests this. On a cluster, the older export was refused after the state directory had been deleted, and the clinic then started on the new directory.
