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
