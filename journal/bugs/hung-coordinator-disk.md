# A coordinator with a hung disk never took over again

**Found by** a tester (a model), with writes that hang through `LD_PRELOAD`.

**Symptom.** After its standby had taken over and then stopped, no coordinator became active. `GET /v1/ledger?after=0` got no answer, and `disk_fault` stayed empty.

**Cause.** Each epoch's start and each read waited for the archive's write without a timeout. The loop that reads the byte meter also waited for its own files, so the token bucket stopped draining.

**Fix.** A write of over 10 s sets `disk_fault`. Reads that need the disk then get 503, and an epoch starts from the tail in memory after at most 2 s. The write is never cancelled,
because its thread would still store the batches. The meter has a loop of its own.

**Measured.** The tester's case gives 503, the fault's message, and a takeover within a second.

**Cost.** A read that takes a slow disk over 10 s gets 503 too.

**Tests.** The three coordinator cases in `tests/deterministic/test_hung_disk.py`.
