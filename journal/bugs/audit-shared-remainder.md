# `audit` failed after the upgrade if versions shared a remainder

**Found by** a tester (a model). After an upgrade of 14 healthy clinics, `audit` reported 4 and 6 missing rounding errors.

**Cause.** The [earlier fix](audit-after-upgrade.md) kept a version's remainder if any head had the same digest, as after merges of one contribution. But 0.1.0 held it only on that head's holders, for that expert.

**Fix.** The upgrade keeps the name only if each of the version's holders has that remainder through a head of the same expert.

**Cost.** A rollback to any other version restores its weights without the remainder, as under 0.1.0.

**Test.** `test_upgrade_keeps_a_shared_remainder_only_for_the_expert_and_holders_of_its_head`.
