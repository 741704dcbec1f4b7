# Serving from packages

**Problem.** A clinic stored dense checkpoints and applied steps lazily. The first read of an expert after a merge took about 200 ms, spaced rounds
wrote about 1 GB, and a move, a rollback or 17 missed rounds downloaded 20 MB an expert. Once files were read instead of mapped, a training job
or an export held a copy of every expert: 1.5 GB.

All figures are from single runs, and except for the 100 clinics from a shared, saturated 32-core AMD EPYC machine.

## Factors instead of dense weights

The plan was to materialise the eight experts that a round trains, and to read only the others from factors. That proved unnecessary: regenerating
the initial hidden layer in cache-sized blocks costs little more than reading 20 MB from memory.

| Forward pass at 20 MB, rank 60, without decoding; best of 7, ms | 1 note | 20 | 192 |
|---|---|---|---|
| Dense | 2.5 | 5.5 | 28.3 |
| Regenerated weights plus factors | 2.9 | 6.9 | 33.9 |

So the neural trainer never gets dense weights, and an answer does not depend on what is cached. Decoded factors would take 3 MB an expert, so each use
decodes them again, in 0.7 to 2.3 ms. Over 34 versions with random rank-8 steps, in CPU time: installing a step took 3 to 10 ms, or 27 to 63 ms
with a snapshot; the first forward pass 5 to 9 ms; materialising 20 to 52 ms.

With 8 clinics and 6 rounds, an outbound-only clinic wrote 3 to 4 MB a round and peaked at 199 MB of anonymous memory. Holders peaked at 427 MB, and
wrote up to 206 MB a round. They keep the same model files, so the rest went to their blob stores.

## What a reader pins

| Option | Verdict |
|---|---|
| Dense weights | 1.5 GB. |
| The package's bytes | The same for lossless encodings and unmigrated networks, whose package is the weights file. |
| The package's files, and a mapping that loads tensors on each access | Chosen. The mapping's identity is stable, which keeps trainers' caches valid. |

The price: a model that reads more dense experts than fit, note by note, misses the cache on most notes. The synthetic model did, and now reads each expert once.
An export materialises each expert twice, because its header has the tensors' digests. One of 1.28 GB took 6.6 s, and raised the clinic process from 157 to 352 MB.

## One rule for restarts, moves and rollbacks

Files are indexed by package digest, and the planner starts from any package that they derive. That removed the restore phase, the state of unconfirmed
versions, the compactor, the trainer's lagging reads, and the splitting of long chains: no chain is now larger than its package. The last has a cost. A clinic
without a valid base now waits for the head, not for the first valid version.

The modules did not shrink, although that was an aim: 1,520 lines became 1,740, with prefetches, kept lineages, factored reads, the index of served
versions and the core's event types as additions.

| When to write a package | Verdict |
|---|---|
| Every version | 64 MB a round at 1 MB (calculated). Kept for packages that do not stay in memory, whose reads must need no step. |
| When its chain has 8 to 15 steps | Built first. A rollback then repeats about 6 steps and usually a snapshot for each expert, about 5 CPU-s (calculated). |
| Every 6 steps, staggered by expert | Chosen. |

A step that changes no weight still changes the package. Steps that were looked up by the weights' digest alone would be skipped, so each also names its package.

## The order of downloads

**A wrong guess.** Installing 64 steps takes about 0.7 CPU-s (calculated from the times above), so background downloads were made to wait for the clinic's own merges. With 100
clinics on a core each, all experts were then listed after 5.5 s, over 2 s after the last commit, while outbound-only clinics used 13% of their core. Background flows
and threads already yield to urgent ones, so only a small model waits now.

In that run the last clinic served a step 0.45 to 0.75 s after its commit, against a budget of 0.45 s. Most of the last merges had holders of 100 Mbps, and so a gateway. Its hop
costs a round trip and the queue of a busy hospital, to spare 27 ms of uploads (calculated). A gateway is now used only where those uploads can exceed 0.15 s, and gets its head with
the followers. None of these changes has been measured by itself.

## Catch-up

`python -m benchmarks.catch_up` has the method, and docs/serving.md the figures. Few clinics with identical practices make small packages, 0.23 MB on average
after 85 rounds. At 1.1 MB the same 64 experts take a rural link 23 s (calculated).

## The rules of a refresh in 0.4.0

The fit runs on the trainer's thread, between its other jobs. It is repeated when the notes change, or the shared parts or an expert that it has read. A slow one first waits briefly for further versions, and [the transformer's](../docs/transformer.md#training) is provisional until the clinic is idle. A clinic with `train = false`
or without a data directory has no fit, and serves each version as it arrives.

A clinic keeps each version as its [package](../docs/protocol.md#packages): a snapshot and the coordinates since. The coordinator pushes each new head to
every clinic, which takes the cheapest way to it. A clinic gets its heads as soon as the last of its own merges has committed, and any head within 1 ms a
clinic of the fleet. Merges, splits, moves, rollbacks and restarts all follow this table.

| The head's package | Download |
|---|---|
| Is local, or follows from local files | None. |
| Has the same snapshot as the served one | Its newest step. The clinic tries that first. |
| Is at most 16 known steps from a local package, and they are smaller than it | Those steps. They are appended on arrival. |
| Otherwise, or if no holder has a step | The package. |

Besides the served package, a clinic keeps one for each of the last three lineages that it has used: its own previous version, and a head that it has
left or scored. A rollback by one round, or a move after scoring, therefore downloads no package.

A package is served only once it has been hashed to the ledger's `package_digest`, and weights are hashed to `digest` whenever they are
materialised. After a wrong step the clinic reports `step_rejected` and downloads the package.

| Downloads, in order | When |
|---|---|
| The shared parts, the experts that the clinic trains or has contributed to through the API, and those that a client waits for | At once. |
| The experts that it trains in the next round | In the background. |
| All others | In the background. They pause during the clinic's uploads if one step of every expert takes its downlink longer than a round. |
| Other lineages' heads, for scoring | In the background. |

During a round, a small model's background downloads wait until the round closes. They start
earlier if they would otherwise end more than 3 s after the first head. Downloads in flight are limited to one second of `link.downlink_mbps` for steps, and one for packages. If the heads of the experts
to train are further away than that, the clinic trains on older versions that are still valid bases, and its
contributions get the staleness discount. It leaves out an expert that no peer delivers, and after one missed round those that are far behind.

While a large expert's package downloads, up to 48 MiB of further steps are fetched and kept in memory, because peers delete them after 16 merges.
A live clinic that has not been current for more than 8 rounds is listed with the problem `behind`.
