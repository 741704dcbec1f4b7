# A promotion waited for the byte allowance

**Found by.** A tester, which is a model.

**Symptom.** With hourly rounds, a clinic that had submitted 63 API contributions still answered from `latest` 90 s after `promote`.

**Cause.** The query for a release's contents spent the same tokens as the API, and its answer needed a confirmation by the witnesses, which is optional traffic too.

**Fix.** Each clinic's first such query after a refill has a reserve. Further ones use the bytes that requests leave for reconnections, and wait at the coordinator
only if those are spent too. The query names its promotion, which is committed and whose release cannot change, so it needs no confirmation. The answer is compressed
from 11.6 kB to 3.9 kB. A clinic whose download fails reuses the answer, and without tokens asks for new holders after 1, 2, 4, ... retries.

**Measured** on 5 clinics with hourly rounds, after contributions had used up every clinic's tokens. Before, no clinic had switched after 30 s. Now four
promotions in a row each took 0.6 to 1.2 s and 32 to 38 kB.

Another tester showed it without any contribution: each query was charged an estimate of 27 kB, so a round's third `evaluate --fleet` or `promote` failed.
The estimate is now 5 kB, and that case passes with three evaluations and two promotions.

**Cost.** The reserve is 5 kB a clinic, or 0.6% of the built-in model's allowance.

**Rejected.** Letting every such query pass would let retries exceed the allowance. A grant of tokens with the promotion would be spent by the waiting contributions.
An unconditional reserve made `cluster up` refuse the smallest networks that it had accepted, so those take the first answer from their margin.

**Tests.** `tests/deterministic/test_promotion_bytes.py`.
