# A restarted clinic's update counts twice in a resumed round

Found by a fault run with 1,000 clinics: after one power loss, 1,746 pairs of contributions had the same author, weights and round, and both were merged.

A new coordinator gave heads a new number while it waited for reconnections, although the ledger's round was still open.
The empty version has no authors, so the round's opening let a restarted clinic train the expert again, under a second identity.

**Fix.** Outside a round's close, heads are renumbered only while the ledger has no open round.

A second run had no such pair, but 36 of 185,000 contributions repeated work that had missed its lineage's merge, on the merged head. A resumed round now offers no merged expert
for which the clinic has late work, saved or not.

The simulation then got a rule that no round's training is saved twice, and 2 of 140 seeds with crashes and partitions still broke it, without any change of coordinator. A restarted clinic's stored
contribution was merged, or missed its merge, while the clinic selected its experts, so it trained on the new head. A clinic now omits an expert in its first round if it has restored work on the head of its join.
The coordinator omits a merged expert with unsaved work for every clinic that rejoins a round.

**Tests.** `tests/coordinator/test_resumed_round.py`, `tests/clinic/test_restored_submission.py`.
