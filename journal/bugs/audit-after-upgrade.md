# `audit` reported missing remainders after the upgrade

Found by `tests/upgrade/test_released_networks.py`, once `audit` checked retained and released versions too: one run had 34 violations.

Under 0.1.0, peers held only the remainder of each head, but the ledger still named those of earlier versions. The first epoch of 0.2.0 now removes these names from the state.
A rollback to such a version restores its weights without the remainder, as it did under 0.1.0.

Test: `test_upgrade_forgets_the_remainders_that_peers_have_released`.
