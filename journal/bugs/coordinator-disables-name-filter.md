# The coordinator could turn off every clinic's name filter

**Found by.** A tester (a model), on a cluster.

**Symptom.** After `model replace --vocabulary none`, a patient's name reached the shared weights.

**Cause.** A clinic applied the vocabulary of whichever model the coordinator sent.

**Fix.** A clinic applies only those words of a later model that its founding model has too, and never opens a filter that the founding model closes. It refuses another founding model. The coordinator refuses `none`.
A second tester showed that a network founded without a filter was exempt, also at clinics with their own file. It no longer is.
Accepting added words unless they are on the list of names was rejected, because rare names are on no list.

**Cost.** A word that `model replace` adds passes only at clinics whose own `vocabulary` has it. Releases that were fitted before keep their words.

**Tests.** `tests/clinic/test_local_spec.py`.
