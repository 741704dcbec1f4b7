# One package for migrations, and wire protocol 4

**Problem.** Compatibility code sat inside the rules: optional wire fields for older peers, and conversions in constructors. A clinic's directory
of 0.1.0 names no network, so a delta that waited in it could be merged into a network with identical weights.

**Decision.** Older peers are refused by name, so no message has a field for them. `peermoe.migrations` runs at every start, under the state directory's lock.
A migration recognises its own input. A version file for the whole directory was rejected: operators restore single files, and a damaged version file would
need the same recognition.

A directory of 0.1.0 now loses its own unmerged copies when the ledger accepts it. A saved contribution has two other copies. An unconfirmed one had a 503,
and its client repeats it. [An earlier entry](bugs/foreign-legacy-state.md) shows that no check can keep it safely.

**Kept.**

| Code | Why |
|---|---|
| The ledger's check of such a directory | Without it, a clinic on another network's directory would release that network's replicas instead of stopping. |
| `ledger/legacy.py` and the rules that read it | Every node and `audit` replay old records, and must reach the stored snapshots. They cannot be converted once. |
| SQLite's scripts beside each schema | They run in the transaction that raises `user_version`. |

**Cost.** There is no rolling upgrade from 0.2: training stops from the first upgraded majority of witnesses until a coordinator follows.
