# A restored network took the wrong vocabulary

**Found by.** A tester, which is a model.

**Symptom.** An export from a clinic with `vocabulary = "none"` turned the name filter off at every clinic of a network started from it.
`init --from-export --vocabulary FILE` dropped the export's words, and acuity 1 became 4.

**Cause.** An export had only the clinic's effective vocabulary, and the option replaced it.

**Fix.** An export also records the network's. The new network gets that, the option's words, and the clinic's own words except for listed
names; `init` prints the clinic's. Turning the filter on for every export would erase the notes of a network in another language, so an
earlier export without a filter needs an explicit `--vocabulary`.

**Test.** `tests/enrolment/test_restored_vocabulary.py`
