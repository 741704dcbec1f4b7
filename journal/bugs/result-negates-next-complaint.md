# A test result or a dash negated a complaint

**Found by.** A tester, which is a model.

**Symptom.** `covid neg chest pain` and `chest pain- started today. HIV+` got acuity 3 instead of 2.

**Cause.** `neg` before a word was always a prefix, and any nearby `+` turned every hyphen into a sign.

**Fix.** A cue that may end the previous item leaves the next one ambiguous. A `+` counts only on the same side of its finding.

**Test.** `tests/model/builtin/test_negation.py`
