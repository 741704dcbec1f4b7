# One qualified item affirms the rest of a denied list

**Found by.** A tester, which is a model.

**Symptom.** `sore throat. denies fever, possible pregnancy, syncope or seizure` gets acuity 1. 495db2e gave 5.

**Cause.** Since [a report word ends a denial](denial-negates-reported-finding.md), only `, or` closes the list after it. A report word also counts
after `any` or `recent`.

**Left open,** until [both readings were scored](uncertain-negation-decides-label.md). No change was tried, because none is plainly safe. A bare `or` that closes the list would negate the reported findings of
`denies fever, parents report cough, seizure or syncope`, which has the same form. `no fever, recent witnessed seizure or syncope` can be a report too.
To undo the earlier fix would restore under-triage, which is worse.

**Test.** `tests/model/builtin/test_uncertain_scopes.py`
