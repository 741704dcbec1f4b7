# A private network spent its budget while no result could be stored

Found by a model tester. With two of three storage peers stopped, rounds 2 to 8 opened, none committed a version, and training then ended for good.

**Cause.** A private round waited only for enough live trainers. **Fix.** It also waits for two holders with room that pass the domain rule, and a trainer that is cut off from its peers does not count.

A second tester still spent the whole budget, with failing disks at the holders and with outbound-only clinics that could not reach them. A private network withholds the messages that show either.
So after two rounds in a row without a version, the next opens only on `peermoe round open`, and status says so. That costs an operator's command, whereas spent budget never returns.

**Test.** `tests/coordinator/test_private_rounds.py`.
