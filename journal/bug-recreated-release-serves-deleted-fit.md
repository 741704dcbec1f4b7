# A recreated release serves the fit of the deleted one

Found by a tester (a model). In one pause, `r1` scored 2.5% because of a bad export and was deleted. With the corrected export, another name scored 44.5%.
`r1` was then created again and promoted without an evaluation, and the clinic served the rejected fit.

A manifest's key is the release's weights and name, and a deletion does not remove it. Before the name became part of the key, the second evaluation overwrote that manifest,
so this sequence is a regression. The name stays in the key: without it, an evaluation replaced the fit that an operator had approved for a release that still existed.

**Open, and no fix was tried.** The key needs the sequence of the release's record, which clinics do not receive.

Expected failure: `tests/known_issues/test_recreated_release.py`.
