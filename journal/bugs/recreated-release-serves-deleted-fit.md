# A recreated release served the fit of the deleted one

**Found by.** A tester (a model).

**Symptom.** In one pause, `r1` scored 2.5% because of a bad export and was deleted. With the corrected export, another name scored 44.5%.
`r1` was then created again and promoted without an evaluation, and the clinic served the rejected fit.

**Cause.** A manifest's key was the release's weights and name, and a deletion does not remove it.

**Fix.** A release's description has every release's `created_at`, and a manifest is stored and found under its release's. Times are compared for equality, so no clock matters.
A manifest of 0.2.0 has no time. At its first join with an upgraded coordinator, the clinic binds each to the release that has its name then, or to none. The adopted model is still found by its digest.

**Rejected.**

- The sequence of the release's record: snapshots of 0.2.0 lack it, so a replay and a snapshot would disagree.
- A file's modification time for manifests of 0.2.0: a slow clock would discard a scored fit.

**Cost.** Up to 9 bytes for each release in a description, and one query after the upgrade. While the coordinator runs 0.2.0, each join and promotion repeats that query.

**Limit.** 0.2.0 recorded nothing that identifies a release that was recreated before both nodes were upgraded. The changelog says to evaluate it again.

**Test.** `tests/clinic/test_recreated_release.py`. On five clinics, the tester's case serves the expected 49.6%. In rolling upgrades from 0.2.0, in both orders and with a bad export in place,
the served, the previous and a merely scored release all kept their 53.8%.
