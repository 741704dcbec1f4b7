# A replaced clinic can adopt an unfitted model (open)

**Found by** a tester, which is a model, in 2 of 2 runs: `invite --replace`, a start with unmounted exports, and then `promote`.

**Cause.** After the replacement, the clinic counts as one that never had notes.

**Tried.** Finding former trainers in the ledger's history worked on a cluster, but was not tested enough to be merged. There is no test yet.
