# The whole model at every clinic

**Problem.** A clinic fetched an expert on first use. With the coordinator or the holders down, 9 to 23% of unfamiliar notes got
503. Keeping 64 experts of 20 MB current must fit in about 250 MB of memory, and in a 5 s round on one core.

**The costs of one version at 20 MB.** Applying a low-rank step takes about 5 ms, hashing 5 ms, and writing the file to the page
cache 8.5 ms (measured: 8.5 to 8.9). Doing all of it for 64 experts is over a second and 1.28 GB of writes a round. Every step must
be applied some time, so laziness saves only the copy, the hash and the write.

| Option | Verdict |
|---|---|
| Everything in memory | 1.28 GB. Kept for small models, where it is 4 MB. |
| Update a shared mapping in place | Not built. A reader would see a half-applied step, a kill would leave a corrupt file, and a full disk raises SIGBUS. |
| A least-recently-used cache over checkpoints | Not built. Training reads about 40 experts in a scan, which evicts everything every round. |
| Immutable checkpoints, a file for each step, and the trained experts in memory | Chosen. A reader keeps its version for as long as it likes, and needs no lock. |

File names hold the versions and digests, so a start lists one directory and needs no index that could disagree with the files.
A restart of a 20 MB neural clinic predicted again after 2.8 s, encoder included.

## What went wrong first

**Writes.** The first version let the trainer apply the steps of an expert that it only reads once more than 3 were pending, prepared the
next round's experts ahead, and wrote every expert that left memory. At 200 clinics each wrote 600 MB a round, and a clinic back
from a pause trained 2 s late, because the backlog ran on the trainer's thread. Now only the compactor applies those steps,
and an expert that leaves memory falls back to its files. With 6 clinics, one without a holder's role went from 96 to 59 MB
a round, at 285 to 325 MB of anonymous memory.

The price is that training reads untrained experts up to 7 versions late. On 6 clinics with the neural model at 4 MB and
24 rounds, the final accuracy was 66.9% with the lag and 66.3% with everything in memory (one run each).

**Falling back to the whole version.** Any failed step first led to a whole download, so an outage would have ended in 64 of them.
Only a holder's `not_found`, or a wrong digest, does that now.

**A restarted clinic reported version -1** for seeded experts that it had not restored yet, and never corrected it. The round
waited for it until the deadline.

**Waiting 1 s for a version that a client names** made a client that polls for a future version wait on every request. Only
the first request after a head waits.

**The back-off could be skipped.** It ended early when an expert with fewer failures failed. With two different counts that was
true in every pass, and the process spun. The deterministic simulation found it in about one schedule of 300.

**Clinics that wake from a pause** missed the next round's seal, at 200 clinics in 2 to 4 rounds of 13. They downloaded every missed step
of the eight experts first, in one piece that no later priority could overtake, and finished the round that they had missed. Downloads
now advance about two steps at a time within one second of the downlink, training takes any valid base when the head is further,
and the next opening cancels the missed round's work.

## Small models

Installing 64 steps of the default model takes 8 ms of CPU. A whole clinic that does not train used 36 ms a round for 44
new versions, round messages and the shared parts included, on a saturated machine. A third of that is the installation, and
a quarter the transfers, which still have a task each. Searching the 64 experts for every blob before its download cost another 4.7 ms, and is skipped.

With 1,000 clinics on 32 cores that work competed with the merges, so it now waits for the round's closing. Large models do not wait,
because a rural downlink needs 3.7 s of every round for their steps.

## Limits

A rural clinic that was paused for 60 s has 12 rounds of steps to fetch beside the new ones: 140 MB, and 25 s or more at 25 Mbps.
Under `int4` at 20 MB a round's steps take that link 54 s, so back-to-back rounds leave it behind for good.

## Memory, files and exports in 0.4.0

`expert_memory_mb` in `clinic.toml` (default 170) limits the packages and weights in memory. A model is small if all its dense experts fit in
a tenth of it. A package is compact if one for every expert fits in three quarters: 2 MB with 64 experts.

| | Small model | Compact package | Larger package |
|---|---|---|---|
| In memory | Every expert | The package | Cached |
| Dense weights | In memory | Cached | Cached |
| Written | One changed expert every 2.5 s; all every 7.5 s, within 5 s of the last change, and at exit | The same if it is downloaded whole and has up to 512 KiB. Otherwise each step, and the package after 6 changes of its snapshot. | Each step and such packages; each version under a dense encoding |

The cache takes the remaining memory. The experts that the next round trains are loaded when a round closes, and evicted last. A reader
keeps its versions but none of their weights, so a bundle that is behind, a training job, a large request and an export all stay within the limit. A custom model whose experts
exceed it should read them expert by expert, not note by note: each cache miss costs about 35 ms at 20 MB.

A neural expert of 2 MiB or more is materialised only for an export or `/weights`. Training and prediction multiply its initial hidden
layer's 8-bit codes in integer arithmetic, and add the package's factors. Their results equal those of the dense weights up to float32 rounding. This needs seeded initial weights,
and a hidden layer that has had no API contribution.

The files are in `checkpoints/` in the state directory. They are a cache: they are not fsynced, are verified on every read, and
may be deleted while the clinic is stopped. They take about two packages of each expert, and up to four where cohorts have split. An inbound
clinic also keeps each expert's last 16 steps, up to the package's size, for peers that have fallen behind. `disk_limit_mb` does not cover them. Seeded initial
weights have no file.

Readers never wait for a write. The files never use the last 32 MiB of the disk, and are deleted when a blob needs their space. The clinic then reports `disk_full` and keeps
those packages in memory, beyond `expert_memory_mb`. A damaged file is reported as `corrupt_blob`: its expert gets 503 until it has been
downloaded again, and the other experts are verified.

`peermoe export` writes the versions that are committed when it starts, or newer ones, and starts again if a rollback overlaps it. It asks the coordinator for them, and fails with
`catching_up` if no peer delivers one, or if the clinic has not fitted them after 30 s. A shared export takes each expert from its largest cohort, and says so on stderr and in `X-Cohort-Sizes` if absent clinics could make another larger. If the coordinator does not answer within 2 s,
the export has the clinic's own cohorts at their last known versions, and says so: on stderr, and in the API's `X-Own-Cohorts` header.

An export has a BLAKE3 digest of each tensor, and one of its metadata and shapes. `serve`, `predict`, `evaluate` and `init --from-export`
verify the whole file, and refuse a damaged one. An export of release 0.1.0 has no digests, so only its size, its shapes and, for a packaged model,
the finiteness of its weights are checked.

`export --offline` reads the state directory and changes nothing in it, so it also works on a clinic that is stopped, or restarted while cut off.
It includes the personal parts, prints the versions, and refuses a damaged expert by name. The clinic must have caught up once.
It refuses weights that the clinic knows to be rolled back, after up to 10 s for the restored ones, and does not fall back to `latest` if the promoted release is lost.
After a rollback on a full disk, it refuses `latest` until the clinic has stored the restored weights.

A clinic records its versions in `served/` in the state directory before it answers with them. At the clinic's own address, `serve --config` refuses a file with
a lower version, and an unapproved one if the clinic has a promoted release. After a crash within seconds of a merge, that can be the clinic's own offline export; then use another address.
It also refuses a file that is behind an earlier `serve` at that address, until the clinic has served a new version. After a disk loss it creates `served/` for the clinic's user, so run it as that user or as root.
An export of the unchanged approved model stays valid when a promotion for another clinic raises its version.
The record is not fsynced, and is skipped while the disk is full or hangs. If it is damaged, `serve` refuses every file until you delete it; one that a power failure left empty counts as missing.
