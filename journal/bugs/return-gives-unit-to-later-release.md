# A return to an earlier release gave its unit to a later one

**Found by** a tester (a model), as a regression of the rule that a release keeps the last declared unit. A clinic changed to the network's unit and deleted its entry, against the manual.
After a return to the earlier release and back, the later one read the old unit, and under-triaged 36 of 36 urgent records.

**Cause.** The last served release's unit counted as the last declared one. The same held for FHIR sources, and for the first promotion of a fit from before the change.

**Fix.** `*.releases.json` keeps the declared settings apart from the served ones. Only `clinic.toml` replaces one, and a newly served release that was fitted without it ends it.

**Cost.** The file has version 2. One of version 1 still counts its last release's settings as declared.

**Tests.** `tests/clinic/test_release_settings.py`.
