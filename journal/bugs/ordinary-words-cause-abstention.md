# Ordinary words caused abstentions

**Found by.** A tester, which is a model.

**Symptom.** 3.2% of the notes of another generator got no label, because of `Patient`, `distally` or `denies mucosal lesions`.

**Cause.** Every untrained clinical word of six letters counted as a possible finding. The second word of a denial was uncertain unless the pair was trained.

**Fix.** Words of anatomy, people, time and routine care, and adverbs, are no findings. A denied item of two words is plain if the second cannot be a report of its own. [note-reading.md](../note-reading.md) has the design and its cost.

**Test.** `tests/model/test_note_properties.py`
