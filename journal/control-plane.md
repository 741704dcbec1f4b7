# Coordinator CPU and clinic CPU

**Problem.** The coordinator took 7.4 to 8.5 CPU-seconds a round at 1,200 clinics (on a loaded machine), against a target
of 3. A profile showed the cost in frames, not in rules: about half of all frames were probes.

| Change | Why |
|---|---|
| Three probe rates: 0.4 s for holders and for the last 15% of a lineage, 2.4 s while uploading, 8 s otherwise | A failure matters only when something is about to wait for it. |
| A trainer's receipts, and releases, join the next frame or wait 2.5 s | Nobody waits for them. |
| The flush pause grows to 0.4% of the round's elapsed time | Each batch costs ten frames with the witnesses. |
| Repair looks only at contributions whose holder is absent or has lost something | It was 6% of the profile. |

These went in together; timings.md has their joint result, and we have no figure for each by itself.

## Clinic CPU with the default model

Per clinic and round, 150 clinics: 115 ms, of which 74 ms were on the event loop and 15 ms training. Summing the cache's
sizes on every insertion, a thread hop and an fsync per small update, and a task for an empty forward were avoidable;
without them it is 91 ms. The largest single item left is TLS handshakes (8.5 ms), as rotating selections meet new
holders.

## Hedging under overload

200 clinics on two shared cores: every slow handshake was hedged with another handshake, 17,000 uploads failed, and no
report came within 120 s. Three or more peers falling silent together now lengthen the timeout. A factor of 6 changed
nothing (17,244 failures); with 20 there were 190, and inclusion was 99.9 to 100%.

## Background refresh

| Scheme | Bytes per expert and round | Result at full size |
|---|---|---|
| Full weights every 7th round | 2.86 MB | A refresh never caught up with the next head; relays held 20 MB blobs. |
| One step every round | 2.66 MB | Over 13 rounds, 93% of the clinics were current, and at most 2 were over 8 rounds behind. |

Steps cost the same however often they are fetched, which we had missed. A rural downlink needs 21.5 s for its 24 steps,
so back-to-back rounds of that length leave it no slack.

## 12,000 clinics

No round closed at first, for three reasons in turn.

1. The accept queue held 13 s of handshakes, and dialers gave up after 10 s, so every handshake was with a peer that had
   left. The queue is now shorter, dead sockets are skipped, and a timeout backs off.
2. Late receipts made authors declare again, and each repeat decoded a whole ledger batch: a fifth of the profile. Decoded
   batches are now cached.
3. Once most sessions were down, each declaration scanned all 6,000 absent peers: 89% of the profile. Absent peers now
   leave the placement heap.

With uploads spread over 90 s, a round then merged all 96,000 contributions in 109 s, for 100 CPU-seconds and 411 MB (one
run, shared machine). That is 8.3 ms a clinic against 6.1 at 1,200 on the same machine. One process cannot fit 12,000
clinics into an 18 s round. At 1,200, the rules are a quarter of the profile, and the rest is system calls and TLS per frame;
the next idea is to let holders report for a whole group at once.

## Prediction on a busy holder

On the only hospital of 12 clinics in back-to-back rounds, one note's p99 was 44 ms with idle cores, so the machine's load
was not the cause, as we had guessed. Running quick predictions on the event loop gave 24 ms. Yielding to the loop between
inline blob passes gave 27 ms, and was dropped. The holder's own event loop is the bottleneck; a separate serving process
is the next idea.

## Further attempts

One run each, on a shared machine, with other variants running beside it.

| Coordinator at 1,200 clinics | CPU-seconds a round | Outcome |
|---|---|---|
| Unchanged: 73,000 frames, of which 17,000 are holders' reports and 16,000 probes | 5.2, 5.6, 6.3 | |
| A frozen heap and rare collections | 5.2 | No gain |
| Sleep 5 ms between polls, to handle frames in batches | 5.1 | No gain |
| Holders report every 0.3 s, all declarations share a frame, and served versions wait 1 s | 4.9 | Dropped: the round took 1.3 s longer |

100 clinics already cost 2.2 CPU-seconds in a round of 20 s, for ledger batches and timers. The target of 3 therefore needs fewer
commits too, and each of those delays the round.

| Prediction on the only hospital of 12 | One note, p99 | Batches, notes/s | Outcome |
|---|---|---|---|
| Unchanged | 18 to 21 ms | 6,900 to 8,800 | |
| The same on the largest outbound-only clinic | 5.9 ms | 19,000 | So training is not the cause; holding is. |
| A GIL switch interval of 0.05 ms | 22 to 23 ms | 6,000 to 6,800 | Dropped |
| One merge starts every 2 ms, and one store and one blob pass per loop iteration | 15 ms | 7,300 | Dropped |
| Quick batches run on the event loop | 18 ms | 17,100 | Kept. A client that sends batches without a pause slows that holder's rounds by a third. |

## The five-second round

With uploads spread over 1.2 s instead of 18, release 0.1.0 takes 2.5 to 2.9 CPU-seconds a round at 1,200 clinics: most of its earlier
6 were probes and flushes during the long round. The target is 1.5.

| Change | Effect |
|---|---|
| A round's declarations share a frame; the failure detector replaces the scan of all leases; `Served` is one message | 23,000 frames a round instead of 73,000 in an 18 s round |
| Every clinic gets all 64 heads instead of 11 | Against that gain: 21 MB more to encode and encrypt, and 4 to 5 frames a clinic |
| Pins are released once no merge is in flight, and cache their hash | Takes 6% of the profile off the path from a commit to its heads; no figure by itself |
| A trainer's contribution is checked once by the ledger's rules, and `Served` looks only at awaited experts | The rules alone, in one process: 2.92 to 2.56 million calls, and 1.38 to 1.28 s on a loaded machine (one run each) |

Three alternating runs on a dedicated 32-vCPU machine, before the last row: 2.65, 2.51 and 2.90 CPU-seconds for a601946, and 2.79, 2.16 and 3.27
for 37556c2. **That is no gain, and a miss.** The third pair ran on a contended host.

The profile is flat. Reading and writing frames is 35%, saves 16%, plans and commits 12%, releases 6% and the ledger 6%. A save is about 70
Python calls but takes 57 us, so cache misses over 9,600 entries in five tables seem to dominate, not the calls; the collector takes 40 ms.

Not built: one bundle, one declaration and one record per clinic. It would divide the rules' cost by about eight, but a bundle goes to one pair
of holders, and the roots would then have to fetch every contribution after the seal. Uploading straight to the roots is what lets them sum during
the uploads. Sending heads at most every 0.3 s would save about 0.15 CPU-seconds, and cost a rural clinic about 0.1 s at the end of the round (calculated).
The next idea is to keep one columnar table per lineage, filled by a root's one report for many contributions.

### The final figures

Three runs of b1d9595 on an idle 32-core AMD EPYC machine:

| Clinics | Coordinator CPU-seconds a round | Round | Target |
|---|---|---|---|
| 1,200 | 2.19, 2.17, 2.32 | 2.8 s | 1.5 CPU-seconds: a miss |
| 12,000 | 35.1, 44.7, 35.9 | The same, so the coordinator's one thread is the limit | 15 s: a miss |

Ten times the clinics cost sixteen times the CPU, with 1.3 GB of memory. After a kill with a wiped disk, all 12,000 had reconnected in 34 and 43 s; the
second run did not finish within its 230 s. The benchmark's nodes had the minimum debt limit of 16 KB instead of the network's, which delayed
reconnections by up to 187 s. They now use the network's limit, and the recovery has not been measured again.

## One frame a wake-up

On a loaded machine, 4,000 of 12,000 sessions ended within two rounds, nearly all of them inbound clinics'. A stream read one short record in each loop
iteration, so a saturated coordinator let holders' reports and probes queue. It now reads up to 64. That alone lengthened the iterations, and lost
even more sessions, so the clinics' silence timeout now grows with the fleet. Each head is also encoded only once, and holders that join early get
the whole fleet's report delay. The simulated holders had ignored that delay.

One loaded run at 1,200 clinics gave 3.7 CPU-seconds before these changes, 3.3 after them, and 3.4 with `malloc` on huge pages, which was dropped.
No change was measured by itself. On a dedicated 32-core AMD EPYC machine, in alternating runs:

| | 5fe5481 | 30d71d7 | Target |
|---|---|---|---|
| 1,200 clinics, CPU-seconds a round | 2.50, 2.44, 2.19 | 2.82, 2.13, 2.17, with a third copy | 1: a miss, and no proven gain |
| 12,000: one round of one run, beside other benchmarks | 35 to 45 s, as above | 20.9 s and 22.1 CPU-seconds | 15 s: a miss |

After the kill, the 12,000 did not finish a round in the 80 s that remained of the run's timeout. [The causes](recovery-time.md#12000-clinics) were found later.

## The star and full-rank rounds

The same runs. With 32 KB updates and parallel partial sums, the star's round time p99 at 1,000 clinics is 2.90, 3.03 and 3.09 s, and all experts are
current after 10.62, 10.65 and 10.77 s. Its link alone needs 8.3 s (calculated).

The first round of 6 clinics with `full_rank_model.py:create_sparse_model` on emulated links has a p99 of 23.9, 20.8 and 21.8 s. With 5fe5481 it is 25.3
and 25.8 s, and one run timed out. No second round ended within the 70 s of a run.
