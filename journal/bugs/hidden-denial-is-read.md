# A hidden denial in HTML was read

**Found by.** A tester, which is a model, as a regression of [the fix for revealed text](revealed-html-is-dropped.md).

**Symptom.** `<span hidden>denies </span>diaphoresis` changed acuity 1 to 3, if the document also had a script, an animation or a `display` rule for another element.

**Cause.** Text that might be visible was kept. That is safe for a finding, but not for a denial.

**Fix.** In such text, a negation cue is dropped, and so is an empty check box. A denied vital function such as `no pulse` is a finding, and stays.
The first fix dropped the rest of the clause too. Another tester showed that `No fever but chest pain` then lost its finding, and got acuity 5.

**Cost.** What such text denies is read as a finding, which can make a note more urgent.

**Test.** `tests/text/test_markup.py`
