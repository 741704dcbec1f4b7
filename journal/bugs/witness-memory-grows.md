# The soak fails on a witness's memory

**Found by.** A model, in the soak.

**Symptom.** Over 500 rounds the largest clinic grew from 118 to 177 MB, and in a later run to 203 MB.

**Cause.** A witness compacted its history in segments of 8 MB, which 12 clinics fill in about 140 rounds. Encoding one took about 47 MB at its peak,
and the allocator kept most of it: `malloc_trim` returned 12 of the 30 MB that remained.

**Fix.** A segment holds 7 kB for each clinic, between 1 and 8 MB. Encoding 1 MB takes 11 MB. The largest clinic now ends at 146 to 148 MB.
The schedule `lose_disks_after_compaction` waits for eight such segments, so that it still compacts 8 MB.

**Test.** `test_witness_of_a_small_network_compacts_in_little_memory` in `tests/ledger/test_segments.py`

**Not enough.** Both runs of 500 rounds still exceeded the limit of 3%: one by memory (3.1%, and 2.8% in the other), and one by the blob stores (3.6%, and 2.6%).
Memory rises by about 2 MB in 100 rounds, for an unknown reason. The blob stores vary by up to 20% with the wipes.

## What grows

One soak of 800 rounds sampled `mallinfo2` in the clinics, and traced two without a listener with `tracemalloc`. It found no leak.

| Measurement | Result |
|---|---|
| Traced allocations | 9.0 to 9.8 MB throughout, without a trend |
| The two holders that were sampled: bytes in use in the C heap | 40 to 47 MB, without a clear trend |
| Their C heaps | From 57 to 66 MB, and from 60 to 64 MB: freed memory that the allocator keeps after each new peak |
| Largest clinic, medians of 160 rounds | 141.1, 142.6, 144.4, 145.7, 144.9 MB |
| Blob stores | 201.9, 212.1, 215.2, 214.1, 211.0 MB. Each holder's database had 1.4 to 6.6 MB of free pages, and a log of 5 to 6 MB. |

Both appear to be high-water marks that are reached after about 500 rounds.

## Returning the peaks

Each node calls `malloc_trim` every 2 s. A blob database that is new or empty at the start gets `auto_vacuum`, and its log is limited to 1 MiB.

| Growth from the middle window to the last | Largest clinic | Blob stores |
|---|---|---|
| With a log of 4 MiB, which failed: the logs of restarted clinics refill slowly | 0.6% | 4.1% |
| With 1 MiB, three runs | 1.0, 1.0, 1.3% | 2.4, 2.0, 1.3% |

The blob stores end where they start, at 151 MB. The middle window was the lowest in every run, probably because of its wipes, so that margin is small.

**Cost.** A commit of 8 blobs of 9 kB took 1.9 to 2.1 ms of CPU instead of 1.5 to 1.7, and 3.5 to 5.1 ms in all instead of 2.3 to 3.3 (three alternating runs on busy cores).
The page faults after a trim were not measured. An upgraded holder's database keeps its peak size, because converting it would copy it.

**Tests.** `tests/runtime/test_heap_trim.py`, `test_database_and_its_log_shrink_after_a_peak` in `tests/blobs/test_store.py`, and with `PEERMOE_SOAK=1` `tests/benchmarks/test_soak.py`.
