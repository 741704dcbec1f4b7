# A half-written export was read

**Found by.** A tester, which is a model.

**Symptom.** On a file server whose clock lagged, the note count followed each block of a rewrite.

**Cause.** The debounce started at the file's modification time.

**Fix.** It starts when the clinic sees the change, and a read during which the file changed is discarded. Cost: up to one poll, or the
whole debounce for an old file that is moved in.

**Test.** `test_growing_file_waits_until_it_is_unchanged` in `tests/data/test_exports.py`
