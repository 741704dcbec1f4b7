# One delta counts once

## Problem

A contribution's identity is `clinic:expert:base_version`, so the same delta had one identity per clinic. Two schedules
merged it twice on a601946: a 503 that the client retried at another clinic, while the first clinic kept trying; and a
409 followed by a resubmission elsewhere, after which the first clinic returned to its old cohort with an old disk and
resumed its stored copy.

## Options

| Option | Why not |
|---|---|
| Stop trying after a 503, and resume nothing from disk | A declaration that is delayed in a partition still saves after the 409, and clients rely on the documented background attempts. |
| Make a refusal permanent for the delta | A client that picked a clinic of the wrong cohort could never submit the delta to the right one. |
| Deduplicate trainers' contributions too | Two clinics with identical exports produce identical bytes, and both did the work. It would also put 9,600 more digests a round into the state. |

## Decision

The ledger state indexes API deltas by (expert, base digest, digest). The base is named by digest because a move commits
an empty version: the same weights under a new number. A rollback also repeats a digest, but without the delta, so there
it counts again. For bases that have left the state, the archive's identity index has a second key.

Deduplication alone leaves one hole: after a 409 a client may rebase the delta, and an older attempt on the first base
can still be saved. So the refusal is a record too. A submission must name the latest refusal's sequence to be saved, and
only a clinic with an open request from a client does that. My first design stamped each submission with the sequence at
which it was admitted; starting every submission at zero and raising it on demand needs nothing on disk.

The independent check broke the first version. A client timed out after 0.5 s, got 409 elsewhere, and the first clinic still counted the
request as open for 8 s, because aiohttp keeps a handler running after its client has gone. Handlers are now cancelled with their
connection, and a request overrides only a refusal in the coordinator's first answer to it.
