# The shared weights were sent to a holder without room

**Found by** `test_every_round_merges_its_saved_contributions_at_the_disk_limit[5]`, after a change of the holders' report times. On the code before that change, 7 of the first 24 seeds failed in the same way.

**How it showed.** Under `disk_limit_mb`, a holder refused the new shared weights and reported `disk_limit`. The next candidate took them, so nothing was lost.

**Cause.** Contributions may fill a holder up to the space for one merge. The coordinator took that space as room for the shared weights too, although a running merge used it.

**Fix.** Candidates with room for two results come first. Without declared capacities the order is unchanged.

**Test.** The same test and seed. The seeds 1, 4, 8, 11, 14, 15, 20 and 23, which had failed before or after the change, pass too.

**Cost.** At the limit, the shared weights may go to a slower holder.
