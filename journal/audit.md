# Auditing a network that keeps running

## Problem

The ledger says who holds each blob, but holders release blobs as merges commit. An audit that reads the ledger and then
asks the holders sees a released blob as a lost one. With rounds back to back, that is the usual case.

## Options

| Option | Result |
|---|---|
| Pause rounds during the audit | Not built. It needs a new coordinator state, and an audit should change nothing. |
| Ask the holders first, then read the ledger | Not built. The same race in reverse: a blob saved in between looks missing. |
| Read the ledger, ask the holders, read the ledger again | Chosen. A pin is released only after the record that ends it is committed, so the second read explains every release. |

The second read does not explain a holder that came back with an empty disk and is being repaired. A missing copy is
therefore asked for again until `--repair-timeout`. The default of 10 s covers two of the repairer's retries.

The replay continues from where it stopped, so the second read costs only the new batches. On 200 clinics with 5% paused and
rounds running, 18,630 records with 6 snapshots and 536 holdings took 0.85 CPU-seconds, start-up included, with no false
alarm. Growth is in `comparisons.md`.

## Limits

The genesis record comes from the coordinator's configuration and not from its API, or a replaced chain would verify against
itself. That anchors only the first batch: batches are hashed but not signed, so a history rewritten with valid records
passes. Comparing the last hash with the witnesses' would close that gap.
