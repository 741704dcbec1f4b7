# A paused network refused the remedy for a refused command

**Found by** a tester (a model).

**Symptom.** After `pause` and 6 to 14 rollbacks, a second promotion got 503 with the advice `round open`, which a paused network refuses.

**Cause.** The message ignored the pause. Only a round or a whole period refills the allowance.

**Fix.** The message names `resume`. A paused network without bytes still refuses a repeated command until it has trained a round or waited a period.

**Test.** `test_refused_command_names_the_remedy_for_a_pause`.
