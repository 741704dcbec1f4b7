# Clinics ignored every round after `accept-loss`

**Found by** a review (a model). After a restore of 12 rounds, three clinics that had kept running saved nothing, without an alarm.

**Cause.** The loss renumbered versions and promotions, but not rounds. A clinic ignores a round number that it has seen, which also keeps it from entering a second sum.

**Fix.** A clinic's evidence has its last round, `records_lost` has the highest one, and the next round is numbered above it. A round alone now proves a loss too. Round numbers can therefore have a gap.

**Test.** `test_clinics_train_after_the_consent_although_they_have_seen_the_next_round` in `tests/deterministic/test_unproven_recovery.py`.
