# After a rollback of one round, the transformer applied the withdrawn step again

Found by a model tester, with four clinics and one round of reversed labels. The round after the rollback put 0.9 to 1.0 times the withdrawn step back into the general expert.

**Cause.** The trainer inferred a rollback from a lower `update_count`. Its momentum stores the count at the start of its round, which is the one that a rollback of that round restores.

**Fix.** The clinic tells the trainer of each rollback, from the heads' `rollback_version`, and the trainer discards its momentum. The share is now 0.49 in the next round and 0.13 in the third.
The tester's control, which restarts the clinics, had 0.47 and 0.14: fresh training shares some directions with the withdrawn step.

**Tests.** `tests/clinic/test_training_after_rollback.py`, `tests/model/transformer/test_training.py`.
