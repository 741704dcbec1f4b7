# A 0.1.0 network with tiny experts exceeds the byte allowance

Open. **Found by** a model that reviewed the reserves. With 8 kB experts, a full ledger and a standby, the loss of the coordinators' disks used 120% of the allowance in the simulation.

**Cause.** One recovery, the new sessions and the smallest round together exceed the allowance. [Smaller rounds and a postponed snapshot](byte-allowance.md#tiny-models) did not suffice.
New networks of that size are refused. Refusing an existing one would end it, because its expert size cannot change.

The expected failure, in `tests/known_issues/test_allowance_overruns.py`, checks the sum of the reserves.
