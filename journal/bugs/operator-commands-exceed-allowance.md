# Repeated rollbacks exceeded the byte allowance

**Found by** a tester (a model). On 7 clinics with hourly rounds, 50 rollbacks in one round took it to 12.6% of a full exchange.

**Cause.** No operator's command consulted the token bucket. Promotions, releases, evaluations and pauses had the same gap.

**Fix.** The first successful command of each kind after a refill always passes, because it may be urgent. A repeat gets 503 while the bucket is empty, by the rule for repair.
A rollback reserves its estimated bytes while it runs, so concurrent ones cannot outrun the meter. Revocations and `round open` are never refused.

**Measured.** In the tester's case, 12 of the 50 rollbacks are accepted, and the round reaches 6.1%.

**Cost.** A refused command needs `peermoe round open` first, or in a pause the next period. The first commands have no reserve of their own, and use the margin for the meter's delay.

**Tests.** `test_repeated_rollbacks_are_refused_within_the_allowance` and `test_empty_bucket_admits_one_successful_command_of_each_name_in_each_refill`.
