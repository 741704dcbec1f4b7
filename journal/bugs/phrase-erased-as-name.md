# A complaint in title case was erased as a name

**Found by.** A tester, which is a model.

**Symptom.** `Pt Found Down, cough` got acuity 4, and 1 in lower case.

**Cause.** Capitalised dictionary words after a role or a name are removed, and a removed name never caused an abstention.

**Fix.** They are still removed, because they may be a name. If all of them are seldom names, or an emergency term is lost, only an urgent label is given.
Cost: more abstentions for such names.

**Test.** `tests/text/test_layouts.py`

**Failed attempt.** One such word sufficed at first, so `Mr Minh Do` caused an abstention, as a second tester found.
