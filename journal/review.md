# Review of assumptions and structure

## Problem

The fault tests and the simulation exercise the protocol, but they run on asyncio's own loop or on substitutes for sockets
and files. What the code assumes about uvloop, aiohttp, SQLite and the kernel was therefore untested. The core was read
against those libraries (uvloop 0.24, aiohttp 3.14, SQLite 3.40, OpenSSL 3.0, msgspec 0.23), and each suspicion was tried on
loopback. Figures are single runs on a loaded 32-vCPU AMD EPYC VM, unless they are marked as calculated.

## Wrong assumptions

| Assumption | What happened | Change |
|---|---|---|
| A failed read means a damaged blob. | With no free descriptor (`EMFILE`), a read deleted an intact saved blob, and the scrub reads all of them. `EACCES` at start did the same. | Only `ENOENT`, `EIO`, `EBADMSG`, `EUCLEAN` and a wrong digest drop a blob. Any other error fails that read, or the start. |
| A reader is called again while data remains. | After a TCP reset uvloop calls it once and closes the poll handle. One of three queued frames arrived, and the connection was never reported closed. asyncio's loop delivered all three. | A reader goes on to the end once the socket has left `ESTABLISHED`. That costs one `getsockopt` per wake-up. |
| Whatever SQLite returns has been fsynced. | A process killed between its write and its fsync leaves a commit in the page cache. Its successor would report that as held or acknowledged. | A durable database is checkpointed when it opens. |
| A handler raises only the errors that the connection expects. | Any other error, such as msgspec's `RecursionError` on deep nesting, left the frame loop. The frame was then dispatched twice, or the rest of the read was lost and the call never returned. | The error closes that one connection. |
| Cleaning up after a failed write succeeds. | On a read-only file system the `unlink` failed too, and stopped the node. | Leftover files are deleted at the next start. |
| aiohttp bounds a request body. | It has no timeout, and after a malformed chunk it never wakes the handler. It also inflates a compressed body past the size limit: 300 MiB of zeros raised the peak RSS to 523 MB, against 71 MB now. | A body has 30 s, and a compressed one is refused by name. |
| A predictor thread of its own keeps predictions quick. | A request of 100,000 notes held up a single note for 2.4 s. | Batches of 1,024 take turns: 0.04 s. The large request took 4.1 s instead of 3.5 s. |
| A clinic's declared rate is plausible. | The slowest uplink sets the deadline and the probe interval of all: 13 days and 18 minutes for 0.000001 Mbps (calculated). | The upload time counts for at most 1,800 s. |
| Strings from a member are short. | A pin's clinic name is repeated in every `Hello` of its holder, and an address in every assignment. | Both have a maximum length. |

Smaller faults: a release during a write of the same pin left it listed without a row; a full disk during the copy of old
history stopped the coordinator; a clinic that missed its rejection never learned that it was revoked.

## Suspicions that were wrong

- Leaf certificates have no `basicConstraints`, so a clinic might sign a coordinator's certificate. OpenSSL refuses the
  chain, and a test now says so.
- A digest is used as a file name, and is checked only for its length. A blob is written only after its content has matched
  that digest, so no other name reaches the file system.
- A peer may store a blob under another clinic's name, because holders forward. It cannot save one: the declaration counts
  only on the author's own connection.

## Structure

| Finding | Change |
|---|---|
| `config` imported `data`, against the documented order, and `audit` was not in the table. | `NoteFormat` is in `config`. `tests/test_architecture.py` reads the table, and also checks that the rule modules import no I/O and no clock. |
| The launcher, the command line and the clinic imported `enrolment` only to write a file. | The functions are in `storage/files.py`. |
| The coordinator's service and its enrolment listener imported each other. | `main` starts the listener. |
| `predict` repeated the joining of text columns. The default labels, the digest, the lower median, the majority and the inbound minimum each stood twice. | Each stands once. |
| The launcher recognised a revoked clinic by the text of a message. | `/v1/status` answers with the code `revoked`. |

Tasks outside `TaskOwner` belong to a `TaskGroup`, to their connection, or to a `finally` that cancels them. The one
exception is the download that the trainer's thread requests, which ends with the event loop.

## Left as it is

- A member can exhaust a peer, with one reduction of thousands of nodes or with blobs under future versions, which are never
  released. The remedy is revocation. Anyone can occupy a listener with idle handshakes, each for 30 s.
- A witness checks its whole database at each start, so its start time grows with the history.
- The coordinator checks only its copy's tail at start. Damage elsewhere stops it when a write meets it, with a message
  that says to delete the copy.
