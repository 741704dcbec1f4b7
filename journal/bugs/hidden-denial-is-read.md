# A hidden denial in HTML was read

**Found by.** A tester, which is a model, as a regression of [the fix for revealed text](revealed-html-is-dropped.md).

**Symptom.** `<span hidden>denies </span>diaphoresis` changed acuity 1 to 3, if the document also had a script, an animation or a `display` rule for another element.

**Cause.** Text that might be visible was kept. That is safe for a finding, but not for a denial.

**Fix.** In such text, a negation cue and the rest of its clause are dropped, and so is an empty check box. A denied vital function such as `no pulse` is a finding, and stays.

**Cost.** A denial that a script really reveals is not read, as in 0.5.0.

**Test.** `tests/text/test_markup.py`
