# A template's denials were read as findings

**Found by.** A tester, which is a model.

**Symptom.** The lines below `Denies:`, `Pertinent negatives: a, b`, `finding: False` and a slashed O before a finding were affirmed. The encoder could outvote a denial if the term model was unsure, and a rare uncertain denial trained a report.

**Cause.** Every line break ended a scope, three cues were missing, and the vocabulary removed the slashed O as an unknown word. The last two checks depended on a margin and on the collision bound.

**Fix.** Lists and answers are joined before the rules read them. The term model decides whenever the encoder agrees with it once the denied words are removed. Clinics mark each finding that two notes plainly report. [note-reading.md](../note-reading.md) has the design and its cost.

**Test.** `tests/text/test_line_breaks.py`, `tests/model/transformer/test_denials.py`, `tests/model/builtin/test_trained_denials.py`
