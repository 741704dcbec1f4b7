# Damaged files

**Problem.** Checkpoints, large blobs, embeddings and exports were mapped. A mapping was hashed once, so a bit that flipped later
was served under the ledger's digest, and a read error or a truncation raised SIGBUS. Pins, exports and the JSON files had no checksum.
`checkpoints/` could fill the disk that the clinic's own contributions need.

## Checkpoints and blobs

| Option | Verdict |
|---|---|
| Hash the mapping before each use | Not built. It can change after the hash, and SIGBUS remains. |
| Read a copy, and hash the copy | Chosen. Copies stay in whatever part of `expert_memory_mb` the trained experts leave. |

**The cost is large for models that exceed `expert_memory_mb`.** A trainer's job and an export keep every expert that they read, which
used to be reclaimable pages and now are copies. Neural model at 20 MB, 4 clinics, 5 rounds, one run each on a busy machine:

| | Peak anonymous memory of a clinic | Median round time, rounds 2 to 5 |
|---|---|---|
| Mapped | 466 MB | 1.8 to 3.4 s |
| Copied and verified | 1,497 MB | 2.9 to 5.3 s |

The remedy is not to read dense experts at all. One damaged checkpoint starts a check of the others: without it, each one cost a
reader a 503, and the test's case with all checkpoints damaged took 15 s instead of 2.

## Disk space

A fixed reserve alone fails a holder, whose blobs have no bound. Eviction alone lets the cache starve the witness's log, which asks
nobody for space. So caches leave 32 MiB, and the blob store evicts experts to memory until a blob fits. With a 128 MB model on an
80 MB disk, 48 of 48 contributions were merged.

## Exports

One digest over the file would have to be checked whole for each expert that a supplying clinic reads, and would not cover a later lazy
read. Each tensor has its own, and a header digest covers those, the shapes and the metadata. It does not cover offsets, so a file that the
safetensors library saves again still opens. The format version stays 1, so that 0.1.0 reads new exports. With two keys, one flipped bit
cannot make a file look like an old one.

## What the tests found

`tests/faults/test_damaged_files.py` lists real nodes' directories, so it covers a new kind of file without a change. It and the byte-by-byte
tests also found:

- A flipped bit in SQLite's schema text raises UnicodeDecodeError, not a database error.
- A damaged `ca.crt` ended the coordinator with a traceback. Nodes now check its signature and their own certificate's at start.
- A first version restarted the coordinator every second. With hourly rounds that trips the reconnection back-off for an hour or more, also
  without any damage. Each check of the coordinator now trains a round, which also makes it write to its damaged files.

## Promoted releases and personal parts

The first sweep promoted no release, accepted probabilities without the personal parts, and flipped the same bit twice, which restored some files.
Now each case promotes a release on its own network, and requires the whole answer of `approved`, `latest` and the default channel to be unchanged, or a refusal.
That replaces a separate test of four directories. The network has a structured column, so that `personal/v1.units` exists, and another case compares `export --offline`.
All nine cases passed 8 of 8 runs, four at a time on four cores.

Only `serve` writes `served/v1.replacement`, so it has its own test, which found [a bug](bugs/damaged-bounds-admit-old-export.md). Empty marker files have no content to damage.

## Limits

Configuration files and `api.token` are the operator's, and have no checksum: damage that leaves them valid is taken as an edit. Exports
and JSON files of 0.1.0 have none either, and pins get theirs at the first start. A round whose trainer meets a damaged checkpoint
loses that clinic's work. SQLite maps its `-shm` files, so they are damaged only on stopped nodes.
