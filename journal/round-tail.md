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
