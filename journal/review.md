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

## Second review: names, comments and structure

After low-rank updates, failover, the local model and the new transport were added, the node packages (`coordinator`, `clinic`,
`blobs`, `serving`, `transport`, `ledger`) were read in full, and the names and comments of the other packages. `vulture` listed unused
code, and a search for runs of six equal lines listed repeated code. The criteria were: a function is named by a verb and a noun, in
technical terms; a comment states its reason in full; a file has one job; each piece of logic stands once. The reading found no
fault in behaviour.

| Finding | Change |
|---|---|
| Metaphors and vague names: `floors`, `_dismiss_stragglers`, `_judge_probed`, `_hasten_downloads`, `excused`, `horizon`, `room_bytes`, `victim` in the fault tests, and `list_live`, `list_held` and others without a noun. | They are `min_versions`, `_stop_awaiting_stragglers`, `_check_probed_leases` and so on. |
| `Label` named a served version, although a label is a class of notes everywhere else. | It is `VersionId`. |
| Two constants named `_RATIO` were durations: bits per bit/s. | They end in `_S`. |
| About 80 comments were riddles, or said "this long" above an expression, after their duration constant had been removed. | They name the value and the reason. |
| `Connection.redeliver_notification` and `Endpoint.is_isolated` had no caller. | Deleted. |
| The bytes in a megabit stood five times; the blob header, the control priority, the largest example count, the test for a run's last round and the test for held initial weights twice each. | Each stands once. |
| `cluster up` and `benchmark round` repeated eight options, and `predict` and `evaluate` six. Typer has no option groups. | `expand_option_groups` shows a dataclass's fields as options. The help is unchanged to the byte. |
| `LocalModel` also reported versions and retried downloads. The HTTP server also decoded requests for the enrolment listener. | `serving/reporting.py`, `serving/retries.py` and `transport/api_content.py`. |
| Deployed nodes imported their exit codes from `testing`. | They are in `runtime`. |
| A local cluster's `network.json` had no format version. | It has one. A file without the field is version 1. |

The docs were then read against the code, and against those of 0.1.0:

| Finding | Change |
|---|---|
| The privacy page said that a member can fetch any blob by its digest, and that a download shows what was just predicted. Neither is true now. It omitted the note count, the export time and five masked tensors, which do leave a clinic. | Corrected. |
| The API page gave 10^12 as a delta's limit, where the root mean square of 256 applies first. | Corrected. |
| The runbook prescribed a rolling upgrade, and the changelog a full stop. | The runbook has both cases. |
| The command reference omitted the options of `init`, `invite`, `demo` and `check`. | It has every option. |
| The changelog mixed breaks with features, and omitted the new ledger records, the aggregator's interface, the moved packages and the renamed benchmarks. | Each break has a row with its step. |
| The simulator example in the docs of 0.1.0 passed `routed_expert_count`, which had been removed. | The option is back. |

One suspicion was wrong: that the larger control traffic would make the allowance refuse networks that 0.1.0 ran. On a grid of 3 to 1,200
clinics, intervals of up to 6 hours and experts of 1 KB to 1 MB, only synthetic experts under 4 KB at 1,200 clinics are newly refused.

Left as it is:

- The remaining runs of equal lines are import lists, parameter lists, and the signature that every model's `create_spec` shares.
- `UpdateCodec.decode_sum` and `write_model_file` have callers only in tests. Each is the inverse or the plain form of a function beside it.
- `Connection` can still answer a plain call with bulk data, which no node requests. Without that path such a call would hang.
- The rule `below_floor` keeps its name, because `peermoe check` prints it. So do `debt`, `credit` and `settlement` in the byte allowance,
  which are the terms of token buckets and flow control.
- Of a clinic's parts only the author and the refresh planner are free of I/O; `RoundRunner` is a coroutine. The learning simulator
  still repeats a round's steps instead of driving the cores.
- `core/merges.py`, `ledger/state.py`, `transport/connection.py` and `serving/local_model.py` have about 400 lines, but one job each.
- `cli` imports the cluster manifest from `testing` for `--cluster`.
