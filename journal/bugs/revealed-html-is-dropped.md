# Text that an attribute or an animation reveals was dropped

**Found by.** A tester, which is a model.

**Symptom.** A finding in `<font size=3>` inside `font-size:0`, or under `opacity:0` with an animation, was dropped without a report.

**Cause.** Only a CSS declaration could undo a hiding one.

**Fix.** So can the attributes of `font`, the elements that do not inherit a size or a colour, and a `display` beside `hidden`. In a document with an animation or a script, opacity, visibility, size and colour hide nothing.
Neither does a transparent colour beside a shadow or a clipped background, nor any rule for the whole body.

**Cost.** Text that such a document really hides is read, [except for its denials](hidden-denial-is-read.md). An element with `display:none` stays hidden, even if a script would show it.

**Test.** `tests/text/test_markup.py`
