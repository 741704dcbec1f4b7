# An author waited for a receipt that could not come

**Found by** a model that read the report of 1,000 built-in clinics on 32 cores.

**How it showed.** In most rounds, about 30 authors were saved 6 to 7 s after all others, with no error at that time in their logs. The seals of their experts waited, often that of the general one.

**Cause.** If a forward fails, the first holder turns to the substitute, which has its own key share. The author counted two confirmations and waited for the receipt: 6.5 s at 1,000 clinics. A save needs two different shares.
This was inferred from the times and the code; the logs do not name an upload's holders.

**Fix.** After two confirmations with one share, the author asks for holders within 1 s.

**Test.** `test_two_holders_with_one_share_do_not_wait_for_a_receipt`. In three further runs, the last seal came at most 1.1 s after the median one. Those runs also had far fewer failed forwards.

**Cost.** If the other forward succeeds late, the author sends one needless declaration, and may mask its update again.
