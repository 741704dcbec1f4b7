# The checker compared a stale meter reading

**Found by** a model's checker run of 0.1.0, in which `meter_disagrees` failed 3 of 32 correct epochs.

**Cause.** The status caches `server_bytes`, and the rule treated that value as current.

**Fix**, made earlier in 0.2.0. The checker asks for `exact_bytes`, and compares the reading with the outside counts just before and after it.
A run of `peermoe check --count-bytes` with a takeover had no violation: the meter read 6,083,405 bytes, and nftables 6,083,537.

**Test.** `test_meter_is_compared_with_the_outside_counts_around_its_reading`.
