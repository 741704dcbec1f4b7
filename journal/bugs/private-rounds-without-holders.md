# A private network spent its budget while no result could be stored

Found by a model tester. With two of three storage peers stopped, rounds 2 to 8 opened, none committed a version, and training then ended for good.

**Cause.** A private round waited only for enough live trainers. **Fix.** It also waits for two holders with room that pass the domain rule, and a trainer that is cut off from its peers does not count.

**Test.** `tests/coordinator/test_private_rounds.py`.
