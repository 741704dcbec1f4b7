# The ledger's size and cost

**Problem.** At 1,200 clinics with hourly rounds, each witness grew by about 14 GB a year, and checked all of it at every
start (39 s/GB). 4 GB a year is 47 bytes a contribution, and its digest alone is 32.

**Options**, on four rounds of `benchmarks/ledger.py`'s records, in bytes a contribution:

| Form | Bytes |
|---|---|
| MessagePack | 412 |
| zlib level 1 for each batch, with row headers, without snapshots | 130 |
| Zstandard level 1 for each batch, the same | 107 |
| Zstandard level 12 over all four rounds | 69 |
| Columns | 43.0 |
| Columns, without sorting each by its best predictor | 45.6 |
| Columns, without splitting identifiers at `:` | 44.9 |
| Columns over one round | 43.7 |

Norms rounded to float32 instead of 11 bits add 1.6. A real run of 200 clinics gave 42.7.

Columns for each batch cannot work, because a batch has about 50 records and names 64 base digests. A dictionary shared
between batches would have made every read depend on its predecessors. Keeping history on only three witnesses would have
given up durability, and truncating it would have broken `/v1/ledger` and late retries.

**Decision.** Batches travel cheaply compressed, and each witness later re-encodes old ones as a segment. The hash covers the
content before compression, so a segment decodes to the same chain; each is decoded and compared before the rows go. The
encoder knows no field, so new record types need nothing. An old snapshot is replaced by its content's hash. The last two
stay, because a takeover can make the log name the previous one again.

We expected long segments to matter, and started with four rounds. One round is only 0.7 bytes worse, so they are now two.
The coordinator does not compact: it costs 0.3 to 0.4 CPU-s a round, and a late retry would have to decode a segment.

**The commit path** took 0.43 to 0.47 CPU-s a round. A profile gave 0.23 s to the index's row for each contribution, and 0.04 s
to a dictionary of unwritten saves. With one row for each base and write, a scan instead of the dictionary, and one-shot
decompression, it takes 0.23 to 0.26 s. These were measured together.

**Snapshots** followed a round's closing, and the next round waited for them. They now follow its opening, while the clinics
train, and nothing waits. Encoding one holds the event loop for 0.02 s.

**Start-up.** Only the tail is checked. Each snapshot triggers the check of eight segments; a damaged one becomes missing
history, and any other damage empties the witness, which is safe now that an [empty one does not vote](empty-witnesses.md).

## The ledger benchmark as of 5e54c9a

`python -m benchmarks.ledger` commits 40 rounds of 1,200 clinics, with 8 contributions each, without a network. The ledger's growth in
[deployment.md](../docs/deployment.md#disk-size) is scaled from it. These times are from one run, on a busy 32-vCPU AMD EPYC VM.

| | Measured |
|---|---|
| The coordinator's commit path: encoding, snapshots and its own copy | 0.29 CPU-s a round; at most 0.03 s in one commit |
| A witness's compaction | 0.44 CPU-s a round |
| Opening the ledger after 10 and after 40 rounds | Witness 0.03 and 0.03 s; coordinator 0.15 and 0.23 s |

## Snapshots and segments in 0.4.0

A snapshot of the state is itself a batch. It follows the opening of a round once the batches since the last one reach four
times its size. Recovery and start-up read only from the last snapshot on. Older history is copied in the background to
whichever node lacks it. Witnesses compact it into segments, which decode to the same hash chain and keep only the hash of
each old snapshot.
