# An upgrade awaited an outbound clinic, and not an undeclared inbound one

**Found by** a tester (a model) on a cluster, and by a model that read [the earlier fix](upgrade-save-lacks-third-share.md).

**Cause.** A ledger from before 0.5.0 records the domains that could hold copies, but not which members are inbound. The upgrade therefore awaited all members of those domains, and no undeclared one.

**Fixed: the undeclared node.** An epoch that starts before the first upgraded join also awaits each undeclared storage peer or holder of record. Saves then wait for it as for a declared domain.
An undeclared inbound clinic that holds nothing is still not awaited, and saves without its share count as under-replicated. Awaiting every undeclared member would let any offline one stop training.

**Open: the outbound clinic.** Its domain's inbound nodes were revoked, and it is offline. The state is then that of a domain whose only inbound clinic has been down long enough for repair to move its copies.
In that case a save must wait, or it is lost with its author's domain, so both wait. Only the whole history tells them apart, which has gigabytes and which a new coordinator lacks.
`peermoe domain set` ends the wait without a revocation.

**Tests.** `test_save_waits_for_the_first_share_key_of_the_third_domain`, and `tests/known_issues/test_absent_clinic_at_upgrade.py`.
