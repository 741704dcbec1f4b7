# Earlier versions of paused holders were not repaired

Found by a model, in a [rehearsal with constant faults](../final-check-2.md): `under_replicated_count` was never 0 in eight waits of 24 s.

While a lineage merged more often than every 8 s, its earlier versions were left to expire, but still counted. They are now copied after 8 s, at the same pace as released ones.
This costs background copies of versions that soon expire, for pauses of over 8 s. The rehearsal was not repeated. Every new pause still raises the count until its copies are made,
because a silent holder never counts.

Test: `test_earlier_version_of_a_silent_holder_is_copied_while_its_lineage_merges` in `tests/coordinator/test_retention.py`.
