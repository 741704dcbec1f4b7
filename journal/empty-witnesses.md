# An empty witness does not vote

**Problem.** Recovery asked a majority plus one, which covers one witness that forgot. With two wiped witnesses, a wiped
coordinator and the only current witness paused, four witnesses answered and none had the last records: saves vanished, and
a version got two digests. Two wiped witnesses also forget their promises, so they could give a superseded coordinator a
majority again. The second fault was found by reading the first, and has a test of its own.

**Decision.** A witness stores whether it is a voter, and a new database is not. A non-voter counts towards neither a
recovery nor a commit. The active coordinator admits it once it has the log as of its return, and a majority of the voters
has confirmed the epoch after that return.

**Options for the three hard cases.**

| Case | Option | Verdict |
|---|---|---|
| Two of five are wiped, so four voters never answer | Wait for ever | No. When every witness has answered, no other copy exists, so recovery proceeds. |
| | Let three voters suffice if the fourth answer is an empty witness | Safe for one loss, but not for an empty and an old disk together. Rejected; it would only have spared a wait. |
| Founding, when all are empty | Found if four empty witnesses answer | It cannot be told from four wiped witnesses and a paused fifth. |
| | Require all five | Safe, and what `cluster up` does. It would break the documented start with four. |
| | `join` creates a voter's database when it receives a founding key | Chosen. The key is handed out only until that witness first connects, so it has never voted. |
| An old disk | Treat every restart as a loss | After three witnesses restart, saves would wait for all five. Rejected. |
| | Keep the extra promise | Chosen. One old disk is covered beside any number of empty ones. Two look exactly like two slow witnesses. |

A database of the first release is a voter if it has a batch.

**A wrong guess.** We first thought that admission closed every hole. But two witnesses can promise to a candidate, lose
their disks, be admitted by the old coordinator and help it commit, all before the candidate's quorum is complete. Expiring
promises after 10 s would have narrowed that. Recovery now asks for the positions in a second poll, after the quorum has
promised, which needs no clock and costs one round trip.

**What the simulation needed.** Random ledger schedules took 685 seeds to catch an empty witness that votes. A system action
that builds the whole situation (`wipe_witnesses`) catches it on the first.

**The genesis hash.** The first batch was compressed with zlib level 0, whose block boundaries differ between builds, and
each coordinator derived its hash anew. Writing the stored blocks by hand would have helped only new networks, and any new
field of the record would still have changed the hash. Now the chain's own first batch is authoritative and is compared by
its decoded record, and batch format 2 hashes content before compression.

## A voter may still lack its history

**Problem.** A witness is admitted from the last snapshot on, and status then listed it as connected. Its history followed
at a tenth of the spare bytes a round. With hourly rounds, an operator who followed the runbook wiped the last copy of the
first batches. In the simulation, a witness counted as repaired while it lacked 350 batches.

**Decision.** `connected_witnesses` and `under_replicated_count` now require the whole history, and the copy is an ordinary
source of the token bucket, which gives it half of the optional bytes at once. On real processes, after 90 rounds of five
clinics (818 records), five wipes in turn took 26 s and two `round open` requests, and the ledger was intact.

| Option not taken | Why |
|---|---|
| Admit a witness only with its history | A vote deletes nothing, so this protects nothing. Commits would wait for the copy, and the copy needs a committed epoch. |
| Give the copy all optional bytes | Saves through the API would be refused for the rest of the hour. |
| Count an absent witness as under-replicated | A confirmed 0 already implies a majority of complete copies, and an alert covers absence. |

## The rules in 0.4.0

A witness with an empty disk counts as unheard, in recovery and in commits. It votes again once it has the log, and a
majority of the others has confirmed the epoch since its return. If too few voters remain, the answers of all witnesses
together suffice, because no other copy exists. `join` marks a founding witness as a voter, since it has nothing to forget.
A new key makes a stored log a non-voter's. A coordinator from an early backup takes a replacement for a founding witness, so a recovery
counts at most one voter without any promise once another has one. It is repeated without the vote of any key that the adopted log has not
enrolled for a name that has had another.
