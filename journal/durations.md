# Fewer duration constants

## The problem

The node packages of a601946 had 93 named durations. Many were the same idea under several names: 10 periods of 1 s, and the same 30 s in
the enrolment client, its server and the API. Nothing kept such a pair in step.

## The count

A duration is a module-level name that ends in `_S` and is not a rate (`_PER_S`). The command line, the audit, the client library, the launcher
and the checker are not node packages. The same syntax-tree count ran on both trees.

| Tree | Named durations | Of these, independent numbers |
|---|---|---|
| a601946 | 93 | 93 |
| After the transport, the author, the local model and repair were rewritten | 80 | |
| With `peermoe.durations` | 44 | 35 |

The second step removed 42 names and added 6. It mostly changed no behaviour: each use now names one of the six shared durations, the failure
detector's tick, or a small multiple of one. Two values changed. A blob release waits 2.5 s rather than 2 s for a write to share, and a rollback
that waits for holders retries every second rather than twice a second. About 20 of those multiples, such as `2 * OPERATION_TIMEOUT_S`, are
still choices, although they have no name and do not count.

What remains has a reason of its own: a property of Linux, a NAT or a standard (the retransmission timeout, keepalives, Happy Eyeballs), a safety
rule of the ledger, a limit of the byte budget, or a value that its own journal entry measures.

## A fault found on the way

The local model skipped its retry delay whenever an expert with fewer failures failed next. Downloads from stalled peers fail without I/O, so three
experts with different counts retried in a loop that never slept, and the simulation's clock stopped. Every retry now sleeps first.
