# A named HTML entity ended a negation

**Found by.** A tester, which is a model.

**Symptom.** `isn&rsquo;t responding` got acuity 4. So did a backtick in place of the apostrophe.

**Cause.** Only nine named entities were decoded, and the semicolon of any other ended the clause.

**Fix.** Those of punctuation and accented letters are decoded too, and a contraction's backtick is an apostrophe. The tester's cluster script passes.

**Rejected, not run.** All of HTML5's names: they include `&ring;` and `&lat;`, as in `AP&lat; no fracture`.

**Cost.** One more substring search per text; not timed.

**Test.** `tests/text/test_entities.py`
