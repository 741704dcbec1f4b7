# A takeover forgets absent clinics' example counts

**Found by** a model, as a variant of [an earlier bug](withdrawn-contributor.md).

**Symptom.** A clinic with 783 of an expert's 791 examples is paused, and the coordinator restarts. The other contributor's coefficient
is 1.0, and 0.091 without the restart (one cluster run each).

**Cause.** The expected counts come from `Intent` messages, which only the previous coordinator's memory had.

**Fix.** Each lineage in the ledger state keeps the round and count of trainers with a quarter or more of a recent merge's examples, and the mean count
of the latest merge's others. The coordinator uses them for clinics that have sent it no `Intent`. The cluster gave 0.091 (one run).

**Failed attempt.** Deriving the counts from every merge made a replay differ from the snapshots of 0.1.0. They are now derived only after the upgrade,
so the upgrade's own restart has none.

**Cost.** Together with the list of trainers, a compressed snapshot of a generated ledger grows from 10,911 to 11,152 bytes with 8 clinics and 8 experts,
and from 78,301 to 79,199 with 1,000 clinics and 16 experts. The reserve's estimates are 13,090 and 468,850.

**Test.** `tests/coordinator/test_takeover_example_counts.py`.
