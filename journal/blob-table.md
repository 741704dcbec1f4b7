# One table of blobs

**Problem.** The ledger kept holders in four places: with each version, released version, part of a remainder and contribution. Three record
types changed them, and repair, surplus and departures each dispatched on the type. A blob that a head and a release shared had two lists of
holders, which were repaired separately. Releases had two copies, and killing a third of the nodes destroyed both of several.

**Decision.** Each expert has one table from digest to size and holders. `ledger/live_blobs.py` lists what a head, the retention window, a release
or a contribution reaches, and says for each blob whether a merge needs it and whether it is released. Grace period, priority and copy count follow
from those two facts. `holders_changed` is the one record. `FailureDomains.choose_holders` picks the holders of record, and `Placement.choose_holders` the targets.

| Option | Verdict |
|---|---|
| Derive the table from the versions' own holders | No new state, but a package and its remainder could never have different holders. |
| Put contributions into the table too | Equal digests have separate pins, access keys and key shares. They share the listing, but keep their holders. |
| Replay old holder records into the table | The table would depend on which snapshot a node started from, and `audit` compares them. It is built once, by the first epoch of protocol 4. |

**What it costs.** A version's package and remainder are now repaired by separate requests and records: 16 requests instead of 8 in ten minutes of a
failing repair. Releases take half as much disk again.

**What failed.**

- Requiring all three copies before any record kept a leaving holder from leaving. The second copy is now recorded first.
- Pacing by source let a release's two remaining holders start 44 copies where one had started at most 30. It is now by the first source.
- The third copies of a new release spent the tokens that its promotion needed. They now wait for the allowance.
- Listing a lost rounding error as lost made a version that a clinic had restored look destroyed. It is only recorded, as before.

The tests were written by a model.
