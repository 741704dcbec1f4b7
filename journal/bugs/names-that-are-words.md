# Names that are dictionary words pass the filter (a limit)

**Found by.** A model, in a review of the journal.

**Symptom.** 14% to 18% of lone lower-case surnames reach the model; see docs/privacy.md. That was not measured again.

**Cause.** `stone` in `came with stone` is a surname or a finding, and nothing in the note tells which.

**Fix.** None was attempted. Removing every word that is also a name would remove `stone`, `burns` and `head`. The two-note rule keeps such
a word out of updates unless two notes have it.

**Test.** An expected failure in `tests/text/test_layouts.py`
