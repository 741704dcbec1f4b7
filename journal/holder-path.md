# A contribution's path through its holders

**Problem.** A copy of 54 kB cost a storage peer about 3 ms, and a burst of 9,600 contributions on three peers merged none. All figures are from a shared AMD EPYC (Zen 5) at a load of 25 to 100 on 32 cores.

**The limit** (calculated from the primitives' own times) is about 0.3 ms a copy: 0.1 ms for TLS in and out, 0.02 for two hashes, 0.05 for four key streams, 0.05 for the projections and 0.07 for the write.

## Where the time went

A storage peer of 60 synthetic clinics, with 394 copies and 37 merges a round, on 2626e091: the check 26%, files and commits 18%, hand-overs to threads 11%, mask sums 12% and TLS 8%.
With `neural` and 20 clinics, 37% went into building and hashing the 20 MB of each merged version.

## Changes

| Change | Its own effect, in CPU time |
|---|---|
| An author keeps one key pair, and both sides cache their secret. An envelope's nonce is the hash of a new seed. | Masking 1,500 values for six holders: 282 µs become 51; 18,000 values: 345 become 103. Opening an envelope: 39 become 5. |
| The projections are seeded by BLAKE3, and run in blocks. | A sketch of 18,000 values: 221 µs become 154; of 328,000: 3.4 ms become 1.9. |
| A small blob is checked on the event loop, and forwarded whole. A commit waits 0.5 ms for each upload that is still arriving, up to 25 ms. | With the two rows above, a peer's 1.09 s a round became 1.03 s, which is within the noise. A put of 54 kB costs 1.5 ms alone, and 0.28 ms in a commit of 16. |
| Contributions of 48 to 128 KiB are appended to packs. | The kernel's time fell from 0.32 to 0.14 s a round. |
| A root generates, changes and hashes a factored matrix in blocks of 384 KiB. | `neural`: 10.5 ms become 6.4; `transformer`: 18.8 become 13.4. The hash alone takes 2.8 ms. |
| A pushed contribution gets no download task unless the push fails, and a term in memory no task of its own. | Not measured alone |

Together, side by side with 2626e091 in three runs, each peer on one core: 1.27, 1.44 and 1.40 s a round became 0.88, 0.93 and 0.94 s. That is 2.3 ms a copy, with the merges and the steps.

**Packs.** A record starts at a multiple of 4 KiB and has its digest, so a torn append damages no confirmed one, and a start finds the records by a scan. The database is unchanged.
A pack is deleted with its last blob. One that has had a released blob for 6 to 12 s is compacted. Under `disk_limit_mb` nothing is packed, because a release must free its space at once.

| Rejected | Why |
|---|---|
| Blobs up to 128 KiB in SQLite | 0.32 ms to write and 0.27 ms to delete, and every byte is written twice |
| One file with a hard link for each blob | It fails on file systems without links, and a backup multiplies it. |
| One request for all of an author's contributions | They are trained one after another, for different holders. Requests and forwards were a tenth of the profile. |
| The holder's fsync waits as long as its report would | The count that ends that wait would lag behind the uploads. |

## Overload

The wrong guess was that a limit on uploads would suffice. Four things fed the storm:

| Cause | Change |
|---|---|
| One iteration of the event loop started all checks, so probes were answered late. | 16 checks an iteration. Beyond 96 MB, an author's push is declined, and pulled later. Forwarded copies are always admitted, or two holders would wait for each other. |
| Forwards exceeded a connection's 1,024 requests. | 256 at a time |
| The coordinator asked for key shares whose copies were only queued, and those requests exceeded the limit too. | 64 at a time, and none during a backlog. The coordinator repeats them. |
| Authors repeated an upload after 2.5 times the usual duration. | A holder with 64 waiting uploads says that it is busy. The author then repeats nothing, and waits six times as long for a probe's answer. |

120 clinics with 80 experts each now merge all 9,600 contributions in 23 s, without a failed upload. With 100 clinics and 96 experts, before the limit on key shares and the longer wait, it took 25 and 40 s, with 1,061 and 1,636 failures, and a third run had not drained after 125 s.

**Clinics that share cores** cannot say that they are busy in time. But their own timers are late too. From the second tick that is 0.1 s late, a clinic suspects nobody, and extends its timeouts by 12 times that delay, up to 3 s.
60 built-in clinics on two contended cores logged 354 to 494 failed uploads a run before, and 77 after. Counting the first late tick, with a ratio of 16, gave 18 and 19, but then one stop of a virtual machine would delay the detection of a real pause.

## What stands in the way

- **A flat profile.** Of a peer's 0.85 s, the check has 20%, sending 13%, receiving 14%, the store 10%, the roots' arithmetic 7% and mask sums 10%. A copy takes about 1,500 Python calls, and a sketch takes 2.3 times as long there as in a loop.
- **A peer with a small part of a core still causes a storm.** With two busy loops on each peer's core, one iteration took longer than any timeout. After 65 s, 4,300 of 9,600 contributions were unsaved, and 19,633 uploads had failed. A probe waits behind its connection's data, so only unsolicited heartbeats would help.
