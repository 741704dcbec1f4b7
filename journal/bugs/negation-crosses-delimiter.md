# A negation reached across dashes, brackets, arrows and tabs

**Found by.** A tester, which is a model.

**Symptom.** `not eating - seizure today` and `fall (not witnessed) unresponsive` got mild labels.

**Cause.** The tokeniser dropped these delimiters, and a symbol such as an arrow became part of the word that it touched.

**Fix.** Delimiters are tokens that end an item in both directions, unless they follow the cue (`denies - cough`). A list continues after a remark in
brackets. A tab becomes a dash, except where that would separate a name from its title, label or verb.

**Cost.** `denies cough - syncope` now affirms the second item. The terms of 10,148 generated and real notes are unchanged, and their extraction took 0.31 s instead of 0.23 s (one run).

**Test.** `tests/model/builtin/test_negation.py`

**Failed attempt.** Ending every scope at `prior`, `when`, `clear`, `#` and a spaced slash affirmed `no prior syncope` and `no signs / symptoms of syncope`.
Such a word now ends only its item, and only after a finding. A hyphen or a slash without spaces is still no delimiter, because of `no near-syncope`
and `no palpitations/syncope`.

**Without a delimiter,** see [run-on clauses](negation-reaches-run-on-clause.md).

**Regression.** A second tester found that a cue before a delimiter negated the previous finding, as in `syncope - denied (L) arm pain`.
If a word follows the delimiter, that finding now stays ambiguous.
