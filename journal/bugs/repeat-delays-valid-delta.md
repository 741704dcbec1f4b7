# A repeated declaration took the tokens of a valid delta

**Found by** `test_valid_delta_follows_a_flood_without_a_new_round`, after a change of the times at which peers connect.

**How it showed.** After a flood of invalid deltas, a valid one was saved after 67 s, instead of at most 60.

**Cause.** The last invalid delta's repeat was first in the queue, and spent the tokens for which the valid one had just been admitted.

**Fix.** New declarations go before repeats. That seed now takes 52 s.

**Test.** The same test and seed.

**Cost.** None measured. The bound is not met by every seed: one of eight still takes 68 s, and one of six took 72 s in release 0.5.0. Its cause was not examined.
