# A contribution covered fewer than five notes

**Found by.** A tester, which is a model.

**Symptom.** At a site with 100,000 notes, the tester matched contributions to fewer than five of them.

**Cause.** The minimum applied to the estimated count of all notes, and a round trains on a batch of a sample.

**Fix.** An expert needs five notes in the sample, and the batch is extended to hold five. A neural expert's dense network needs five too.
Cost: such a site skips an expert until a sample has five of its notes.

**Test.** `tests/model/builtin/test_minimum_notes.py`

The PyTorch adapter had the same gap above `max_note_count`, and now extends each epoch's sample too (`tests/model/pytorch/test_adapter.py`).
