# Reads are confirmed by a majority, not by a clock

**Problem.** A coordinator reported the ledger's end if it had heard a majority within the lease's probe interval. That
interval grows in an idle round, a newly started standby ends the lease at once, a suspend stops `CLOCK_MONOTONIC`, and a
network without standbys skipped the check. Status and releases were never confirmed: a flush without records commits nothing.

**Decision.** Raft's ReadIndex. Every request to a witness carries a poll number, a read starts a new poll, and it is
answered once a majority of voters has replied to that poll in this epoch. A new epoch needs a majority plus one, so the two
sets share a witness even if one has an old disk. Admissions already used these polls. The lifetime of acknowledgements, the
only clock left in the ledger's safety, now uses `CLOCK_BOOTTIME`.

| Option | Verdict |
|---|---|
| The lease on `CLOCK_BOOTTIME` | It fixes only the suspend. |
| Commit an empty batch for each read | An fsync on each witness, and polling would grow the ledger. |
| Send the poll before pending batches, as admissions did | Constant reads would starve commits. Batches carry the poll instead. |
| Ask only a majority | It would save two fifths of the bytes, but needs hedging, and status would not see the others' gaps. |

**Cost.** 1,628 bytes a read with five witnesses on loopback. In the simulation one read costs 1,805 bytes, and 500
concurrent ones 1,815. Five clinics with the built-in model have an allowance of 4.2 MB, so with hourly rounds a tight loop
exhausts its share: after 403 reads in the simulation. Polls of the ledger's end slow down before that. Status was first
meant to answer 503 then, which would have hidden `round` and `server_bytes` from monitoring for most of an hour. It says
`is_confirmed: false` instead.

**Loss.** Without a majority, plain `/v1/status` no longer answers. `?confirm=false` and the dashboard still do.

## The cost in 0.4.0

Concurrent reads share a confirmation, and every commit counts as one. A separate confirmation costs about 330 bytes a witness, from the
[allowance](../docs/protocol.md#the-byte-allowance). Without spare tokens, an operator's request waits, and a read at the ledger's end
gets 503 after 2 s, except for one in each idle probe interval. Status and the fleet answer instead with `is_confirmed: false` and an
under-replicated entry, except for an occasional read that waits, so that other traffic cannot starve them. The dashboard and `?confirm=false` are never confirmed, so they also answer the main token during an outage.
