# The last seconds of a round

**Problem.** `scaled` stood at 1.54 x the bound, `tiny` at 5.4 s and `hot-expert` at 2.1 x, all just past their targets. We had
blamed the rural downloads after the last seal, and per-message CPU. A sampling profiler in all 1,000 processes, and a trace of
every rural clinic's uploads and downloads, showed other causes.

The figures here are single runs of 4 to 10 rounds on a 32-vCPU AMD EPYC VM with up to 9% steal time, and served only to choose
the next step. timings.md has each change by itself, and the result, on a dedicated machine.

| Observation | Change | Afterwards |
|---|---|---|
| Handshakes were 38% of the clinics' CPU in `tiny`: 40,000 of them in seven rounds, at 8.5 ms. The host's OpenSSL configuration lists P-384 first, which OpenSSL 3.0 computes with generic code. | The key exchange uses P-256, as the certificates do. | 2.7 ms. A host that prefers X25519 gains nothing. |
| Queued refresh chunks counted as a full downlink, so a round's step came one chunk per round trip. | Only frames that would go first count. | With the next three: rounds 2 to 4 of `scaled` fell from 27.8-30.2 s (under the profiler) to 27.5 s. |
| A frame wakes two processes twice each, with cold caches. | Chunks of 0.25 s instead of 0.1 s | |
| Between two hospitals one chunk spans a whole scaled contribution, so nothing was streamed until the upload had ended. | A slow chunk is answered in parts. | |
| Each process with a transfer woke ten times a second. | It sleeps until a probe is due. | |
| After a hedge, rural uploads ended 2.2 s late, which is exactly one more upload. The first holder had only been short of CPU, and went on pulling. | The author serves only the holder that last began to pull. | 99% had saved at 21.8-22.2 s instead of 22.7-23.5 s; p99 26.7-27.0 s |
| All cores were busy for the first 10 s, while the fast links did their whole refresh. | Refresh spreads over 60% of the last round's duration. | With the next: 25.5-26.3 s |
| The coordinator got one share of the CPU among 600 runnable processes, and answered intents after up to 2.7 s. | The local launcher lowers the clinics' priority. This changes nothing on separate machines. | `tiny`, with all of the above: 3.3 s |
| In `hot-expert`, a rural download began 0.5 s late, behind the relay's faster members. | Within a priority, the shortest chunk goes first. | The fetch takes 1.3 s instead of 1.7 s. |

The presets of `benchmarks.speed` had also started their nodes with 32 BLAS threads, and the launcher's ten status requests a
second were 13% of the coordinator's CPU.

**Why not on every OpenSSL.** Python can set only one group, and from 3.5 on that would switch off the post-quantum hybrid.

**What is left.** A rural clinic whose experts are all rare downloads five steps after the last seals. In `hot-expert`, rounds
take 5 s and pauses up to 60 s. A rural clinic that wakes just before a round counts as unpaused, and needs 6.7 s for the full
weights before it can train. Awaiting two of them doubles that round, and not awaiting them puts the rural tier under 99%
inclusion. We kept the inclusion. Training after the first missed step, instead of the last, is the next idea.

**What a review found in these changes.** Shortest-first had no ageing, so a long chunk could wait without bound. A partial chunk
of a download took an upload slot again after the last chunk had freed it, so only uploads are now answered in parts. A limit
on concurrent sums made each stripe recompute its leaf.

**The longer chunks broke the bandwidth cap on the wire.** `benchmarks.link_shaping` counted a downlink at 1.35 and 1.37 x its
rate over 5 s, against its limit of 1.15, because each of eight downloads kept chunks of 0.25 s in flight. Delivery was still
paced. The chunk size is now divided among the downloads: 1.14 to 1.15 in three runs, which passes with no margin. A window of
three chunks failed one run of two. `scaled` took 25.94 s before and 25.93 s after (one run each, shared machine); the later
run's first round took 38.6 s, after a start-up twice as long as usual, for a reason that we did not establish.

## Waiting for no clinic that others can replace

At 200 clinics with rounds of 1.5 s, release 0.1.0 had three tails that were the coordinator's own doing. Deferring a lineage for one
paused contributor cut the others' inclusion to 96%. One clinic that was cut off from its peers held every round for 10 s. And a live
clinic could be dismissed only if under 0.25% of the contributions were outstanding, a figure taken from the benchmark's rule, which
one clinic exceeds in any network of fewer than 400.

| Change | Reason |
|---|---|
| No deferral; coefficients are scaled by the saved share of the expected examples | In a large cohort this equals a merge in which the absent deltas were zero, so their late arrival completes the step. |
| One timer for saving, serving and closing, started when nine tenths have finished | The fleet itself shows how long the work takes, on any link and model. |
| A clinic that was dismissed with nothing saved is not awaited until it saves | A hung trainer or a cut link then costs one round, not every round. |
| The coordinator sends new candidates when a holder's lease ends | A holder can pause between its answer and its report. The author noticed only after 3.5 s. |
| Training starts before the assignment arrives | It removes a round trip and a coordinator flush. |

These went in together, so none has a figure by itself. Two wrong guesses followed, both about clinics that wake shortly before a round.

1. Such a clinic was not awaited if it lacked a base. At 200 clinics one rural clinic is 2% of its tier, and a full-size run lost 1.7% of
   that tier in one round of five. The rule is gone. A clinic now trains on the valid base that it has.
2. The last tenth first got twice the others' time. Clinics that woke 0 to 3 s before the opening saved at 3.7 to 4.3 s, and the round sealed at
   2.9 to 3.2 s: 98.8% inclusion in one round of ten, and 97.6% of the rural tier in another. They now get three times.

## Hourly rounds, slow machines and faults at the peak

**Problem.** The straggler timer never expired before the next round was due, so an hourly round could wait 30 minutes. Each paused holder cost its
authors a timeout of 0.7 s, one after another.

`python -m benchmarks.round_tail --clinics 40 --seeds 2 all` runs real nodes on the virtual clock, with round trips of 20 to 80 ms and training of
0.35 to 0.6 s. It has no bandwidth or CPU limits, so it shows only timers and round trips. Each row adds to the one above. The figures are the other
clinics' p99 in seconds, as the mean of two seeds, with the least inclusion if it is under 100%.

| Change | No fault | A holder paused | Two holders paused | A holder 20 times slower | A third paused |
|---|---|---|---|---|---|
| Before | 1.22 | 2.16 | 3.33 | 7.51 | 9.67 |
| The timer ignores the interval, and gives twice the fleet's time instead of three times | 1.20 | 2.13 | 3.32 | 2.61 | 9.57 (99.5%) |
| Three holders, which are the roots; no wait for authors whose holders are lost | 1.25 | 1.81 | 2.46 | 2.35 | 8.27 (97.2%) |
| One retry of a slow upload | 1.25 | 1.81 | 2.40 | 2.34 | 7.53 (97.2%) |
| A lost holder's authors get a new assignment, and redirect running uploads; the overload factor is 3 | 1.25 | 1.81 | 2.36 | 2.34 | 3.67 (98.1%) |
| Together: connections in advance, the third root as a source, an outage told from an overload, and the wait for authors again | 1.19 | 1.38 | 2.09 | 2.30 | 4.63 |
| Those authors are probed | | | | | 3.63 |
| All clinics are probed during an outage; placement by measured size | | | | | 2.87 |
| Together: relays probed twice as often, spread placement, and unrelated changes | 1.12 | 1.13 | 2.05 | 2.27 | 2.71 |

In the sixth row, a killed root gives 1.20 s, two roots paused at the seal 2.05 s, a clinic cut off from its peers 2.25 s, and a trainer
30 times slower 2.31 s. The retry gains almost nothing here, where a slow holder is also the slowest author. It stays because a rural author's own timeout
can be six times as long as usual.

With 200 clinics of which 5% are paused at any time, 18 rounds had a median p99 of 1.28 s, a worst of 2.10 s and full inclusion (seventh row).

**Still missed.** A third of the clinics pausing at once costs 1.6 s, not 1.5 s. Their detection alone takes 1.1 to 1.3 s, because the timeout
doubles while many peers are silent.

**Large fleets.** Among 1,000 clinics one has just woken or is slow in nearly every round, so a fixed grace period would be part of the median. The
seal's wait after the last finisher is therefore proportional to the stragglers' share, below one in 150. Its gain is not measured. A fleet
of 100 always pays the whole grace period for one straggler, because that is 1% of its data. Clinics that have just returned delayed the seals of
1,000 real clinics by 0.5 to 1 s all the same, so up to one in 300 of them is no longer awaited at all.

**Wrong guesses.**

- With three holders we deleted the merge's wait for authors whose holders are all absent. One group in 27 loses all three when a third
  of the fleet pauses, and large contributions still have two holders. It is back.
- A redirected upload stalled for 2 s: the new holder kept waiting for the stream from the old one, which the author no longer fed. A holder now
  switches to the author when the author asks it.
- A head listed only the two roots that had reported. If both paused right after the commit, nobody found the third for 3 s.
- A new assignment changed a running upload's candidates only if it restarted the upload. The retry could then turn to the lost holder. That probably
  caused the saves after 4.0 to 4.4 s in one real round of 100 clinics.
- A deadline without the interval would have cut off every round of a model that trains for minutes. It now follows the median training time,
  and is extended while most clinics train.

**Not done.** Uploading to two holders at once needs no retry, but costs a rural clinic 0.24 s in every round (calculated). Contributions of up to 48 KiB
already share a holder's fsync. A holder's reports now share a frame for longer in a large fleet; that gain is not measured.

## The round-tail benchmark as of 5e54c9a

`python -m benchmarks.round_tail --clinics 40 --seeds 2 all` runs hourly rounds of real nodes on the virtual clock, with round trips of 20 to 80 ms.
Bandwidth and CPU are unlimited, so it shows only what timers and round trips add. Every contribution of the other clinics was merged in its round.

| Fault | The other clinics' p99 |
|---|---|
| None; a holder paused; a root killed | 1.1 s |
| A holder paused before the round | 1.3 s |
| Two roots paused; two holders paused | 2.0 s; 2.1 s |
| A clinic cut off from its peers; a slow trainer; a holder 20 times slower | 2.2 to 2.3 s |
| A third of the clinics paused | 2.3 s |
