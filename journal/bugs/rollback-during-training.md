# A rollback during training merged work from the withdrawn shared parts

Found by a tester (a model). With a trainer that loads one expert at a time, 15 of 15 contributions that were merged after a rollback in an open round had been trained
with the withdrawn shared parts.

The shared parts are fixed when the round's experts are selected, but each base is read when the trainer asks for it, and only the base was checked. A trainer's
declaration now names its shared version, and the coordinator refuses one from before the last rollback with `stale_base`. The clinic cannot decide this itself: after an
outage it sees only the latest head.

Cost: one to three bytes in each declaration, and the rest of that round's training is discarded.

The same mistake let a trainer read withdrawn versions of experts that it uses but does not train. It now waits for the restored ones.

Tests: `tests/coordinator/test_rollback_during_training.py`, `tests/clinic/test_training_after_rollback.py`.
