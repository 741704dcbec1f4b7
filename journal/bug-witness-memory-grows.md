# The soak fails on a witness's memory

**Found by.** A model, in the soak.

**Symptom.** Over 500 rounds the largest clinic grew from 118 to 177 MB, and in a later run to 203 MB.

**Cause.** A witness compacted its history in segments of 8 MB, which 12 clinics fill in about 140 rounds. Encoding one took about 47 MB at its peak,
and the allocator kept most of it: `malloc_trim` returned 12 of the 30 MB that remained.

**Fix.** A segment holds 7 kB for each clinic, between 1 and 8 MB. Encoding 1 MB takes 11 MB. The largest clinic now ends at 146 to 148 MB.
The schedule `lose_disks_after_compaction` waits for eight such segments, so that it still compacts 8 MB.

**Test.** `test_witness_of_a_small_network_compacts_in_little_memory` in `tests/ledger/test_segments.py`

**Open.** Both runs of 500 rounds still exceeded the limit of 3%: one by memory (3.1%, and 2.8% in the other), and one by the blob stores (3.6%, and 2.6%).
Memory rises by about 2 MB in 100 rounds, for an unknown reason. The blob stores vary by up to 20% with the wipes. The expected failure is `tests/known_issues/test_soak.py`.
