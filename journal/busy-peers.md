# Busy peers that count as stalled

One defect of the failure detector is fixed here, without a measurable effect on a round. [holder-path.md](holder-path.md#overload) has the later fix.

## The problem

`python -m benchmarks.speed run storage-peers` (17f43f24, 200 clinics, 6 storage peers, 26 VMs with 28% median and 66% maximum CPU steal) took 8.3 s in the median round and 13 to 21 s in six of 25.
The log tails have 2,037 failovers with "does not answer", 976 with "answers late" and 47 with "more than N concurrent requests".

- They come in bursts of a few seconds, in which typically 2 to 30 clinics leave one storage peer. Each clinic learns a peer's delay only from its own probes.
- The storage peers used 28 to 42% of a core over the run, but often 80 to 110% during a round. So the median round is probably bound by their CPU.
- The busiest peer moved 128 to 276 MB in five of the six slow rounds, against about 90 MB. Failovers add load there, but we did not separate that from the steal.

## What was tried

| Guess | Finding | Outcome |
|---|---|---|
| Delivered bytes are no proof of life. | Wrong: any received segment, and any progress ahead of the probe, restarts the silence. | No change |
| The prober's late ticks count against the peer. | Only while the kernel shows no unread answer, which is correct. | No change |
| The timeout does not learn the whole delay. | True. A stalled lease counts its silence once a second, and that count capped the learnt delay, up to 1 s too low. A peer that always answers after 1.4 s stalled repeatedly. | Fixed: it stalls once. |
| The answer to a probe waits for the flush, behind the requests of all connections. | True. We wrote it at once on connections between peers. | Dropped: no gain below, and one more write for each probe |
| A copy has a hot spot. | Not evident. Of 1,335 samples of one storage peer, merges took 25%, the check 14% and the writer 11%. | No change |

Both changes together, against 1d8d635b. Each row is one run of each version of `storage-peers` with `--paused-fraction 0 --hospital-notes 0`, side by side on 8 cores of a loaded machine.

| Storage peers | Failovers, before and after | Rounds closed after, before | After |
|---|---|---|---|
| All six and a busy loop on one core; 56 clinics, 5 rounds | 40, 35 | 19.1 to 24.2 s | 18.1 to 24.7 s |
| Each stopped and continued for 0.3 to 1.5 s at random; 30 clinics, 8 rounds | 286, 258 | 11.1 to 14.8 s | 10.9 to 16.0 s |

The times are from the third round on. `python -m benchmarks.round_tail --clinics 30 --seeds 2 holder-paused two-holders-paused` gave 1.10 and 2.34 s with both versions.

## What stands in the way

A steady tenth of a core caused few failovers, and stops of about a second caused many. CPU steal probably acts like those stops. Until it ends, such a stop looks like the pause that a clinic must detect within 0.8 s,
so a timeout that tolerates one delays the detection of the other. The remaining options are untried: cheaper failovers, such as a call that stays open beside its substitute, and delays that the clinics share.
Neither `tiny` nor 200 clinics were measured again.
