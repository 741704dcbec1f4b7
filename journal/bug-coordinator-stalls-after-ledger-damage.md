# A coordinator can stall after damage to its open ledger (open)

**Found by** `.ci/run` on 8145234, once in about ten runs of the case. After bits of `ledger.sqlite-wal` flipped under a running coordinator,
it logged that a row of `batches` was corrupt and would be copied again. It then logged nothing, and the test met refusals for 60 s.

**Cause.** Unknown. No fix was tried, and the README's remedy is untested.

**Test.** The case `coordinator-flip_bits` of `tests/faults/test_damaged_files.py` expects that timeout, after damage to any kind of state file.
A changed answer or an exit still fails it. This change has had no independent check.
