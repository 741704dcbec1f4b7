# A unit that was declared after a release's fit was lost with its entry

**Found by.** A tester (a model), on a cluster.

**Symptom.** A clinic declared ng/mL after a promotion, and later deleted the entry for the column's removal. `approved` then under-triaged 36 of 36 urgent records. So did a return to an earlier release.

**Cause.** The entry replaced the release's unit only in memory. The manifest kept the unit of the fit.

**Fix.** A served manifest stores the last declared units and FHIR sources, and an earlier approved release takes those of the releases served since. They do not enter its digest.
One stored unit for all releases was rejected: a clinic that had deleted the entry would misread every later release too.

**Cost.** A wrong entry is corrected by declaring the right unit, not by deleting it.

**Tests.** `tests/clinic/test_local_spec.py`.
