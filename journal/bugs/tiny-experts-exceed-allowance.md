# A 0.1.0 network with tiny experts exceeds the byte allowance

Open. **Found by** a model that reviewed the reserves. With 8 kB experts, a full ledger and a standby, the loss of the coordinators' disks used 120% of the allowance in the simulation.

**Cause.** One recovery, the new sessions and the smallest round together exceed the allowance. [Smaller rounds and a postponed snapshot](../byte-allowance.md#tiny-models) did not suffice.
New networks of that size are refused. Refusing an existing one would end it, because its expert size cannot change.

**Why no delay fixes it.** With 3 clinics and a standby the allowance is 315 kB. The reserves of the smallest round, one reconnection of every node and one recovery of a full ledger
exceed it by 347 kB. No round can close between a disk loss and the end of the handshakes, the read and the holders' reports, so they count in the round of the loss however
slowly they run. The loss can follow a snapshot's copies, after which a read of only 27 kB was measured at 112%. Less state would break the retention window, and fewer
copies the ledger's durability. Cheaper handshakes and reports could lower the size at which this begins, but not remove it.

The expected failure, in `tests/known_issues/test_allowance_overruns.py`, checks the sum of the reserves.
