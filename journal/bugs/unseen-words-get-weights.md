# Unseen words got other terms' weights

**Found by.** A tester, which is a model.

**Symptom.** `Daughter waiting.` made 154 of 435 urgent labels mild.

**Cause.** Terms and gate words are hashed into a few thousand buckets, and a prediction read the bucket of every term.

**Fix.** A Bloom filter holds the trained words and stems. Other terms are dropped before routing, and listed under `ignored`. An encoder skips a sentence of only such everyday words. A vocabulary of many thousand words saturates the filter, which remains a known issue. [note-reading.md](../note-reading.md) has the design and its cost.

**Test.** `tests/model/test_note_properties.py`
