# The critical path from a trained delta to an installed version

**Problem.** With masks, `builtin` at 30 clinics went from 0.87 to 1.47 s, and at 1,000 clinics a few saves came 2 to 5 s after the others. We logged every
message, fsync and flow of each node, with its connection's window and pacing rate, and followed the last contribution of each round.

**Result.** `builtin` at 30 clinics, with the command of [performance.md](../docs/performance.md), on 32 dedicated cores, in three alternating runs: a p99 of 1.33 to 1.52 s at 95447e04,
and 0.93 to 0.99 s at 0ad1429a, which also has a cheaper coordinator and training. Peer bytes fell only from 59 to 56 MB, against 24 MB without masks.

## The limit

Calculated for a rural clinic, with 30 ms for a hop and 65 ms for a commit. `neural` uploads 0.45 MB, and `transformer` 1.1 MB.

| Step | Hops before | Hops now | Other time, `neural` |
|---|---|---|---|
| The intent and the assignment, beside training | 2, and the coordinator's queue | 0 | |
| Upload, second copy, report | 3 | 3 | 0.38 s on the uplink; one fsync |
| The seal's commit; the authorisation | 1 | 1 | 65 ms |
| Mask sum; a further group's sum | 2 | 2 | |
| Version, report | 1 | 1 | 20 to 60 ms; one fsync |
| The version's commit; the head | 1 | 1 | 65 ms |
| Download through a relay | 4, or 6 with a gateway | 0 | 0.1 s on the downlink, now during the commit |
| From the last delta to the last installation | 1.05 to 1.1 s | 0.8 s | `transformer`: 1.35 s |

## What the traces showed

Real clusters of 30 clinics on emulated links, on 8 busy cores, so only counts and rates are comparable. The traces of 1,000 clinics are of 636bb2a0.

| Observation | Change | Its own effect |
|---|---|---|
| After short transfers, BBR paced a 100 Mbps holder at 35 Mbps in the median and at 15 in a tenth of its flows. 1 to 5% of the flows had a window of 4 segments: the least round trip expires after 10 s, and a small first packet does not renew it. | A write after an idle period restarts BBR, which keeps the window. | 104 and 37 Mbps; no window of 4 in 6,000 flows |
| The uplink estimate was 6 to 8 Mbps on rural links, and 120 to 190 at 1 Gbps relays. One sample of a short burst lowered it, and the next bursts were too short to raise it. | A cut needs a second sample, and loss or 500 ms of data. | 9 and 950 Mbps |
| With that, the estimate doubled from the right 10 Mbps, and each burst retransmitted 150 kB. | It first rises by a quarter. | No retransmission |
| A holder fsynced its files one by one. | All write-backs start first. | 32 files of 56 kB: 6 ms instead of 22 |
| A step's download began only at its head. | Roots push it through the relays. | It arrives 60 to 160 ms before the head. Urgent fetches fell by 79%. |
| Mask sums were computed after the authorisation, and each opener asked two responders. | They are computed during the commit. Under 16 terms, one responder is asked. | Not measured alone; half the mask bytes of a small batch (calculated) |
| Two thirds of a root's time went into the seeded weights. | It writes them during the commit. | Not measured alone |
| 20 Mbps holders sent 2.2 MB, and were last in every round. | Placement counts mask sums and a holder's own uploads. A group's size follows its own expert's bytes. | Not measured alone |
| At 1,000 clinics, updates were ready after 0.23 s and assigned after 1.3 to 1.8 s. 2,700 connections opened then. | Assignments are sent between rounds, and again only if they change. | |
| With three domains, a save needs both holders outside the author's domain, and only the first had a substitute. One pause made a whole group mask and upload again. | Each share has a substitute. | See the next table |
| At 1,000 clinics (95f0b68f), a holder that had paused between rounds delayed its groups by 0.7 to 1.4 s. | An upload turns to the substitute on suspicion, before the coordinator's verdict. A small blob is pushed again, not pulled. | 0.17 s and 0.06 s less for a paused holder (simulated) |
| With `transformer` there, 99% had saved at 3.7 s, and the seal came at 4.3 to 4.9 s. The hot expert's roots then waited 1.2 to 2.1 s for sums. | A seal omits one in 125 clinics of each link class. Merges precede training. A root downloads a large sum once, not twice. | Not measured alone |

## Faults

The other clinics' p99 in seconds, from [the round-tail benchmark](../docs/simulation.md#the-round-tail-benchmark), in virtual time. Inclusion was 100% throughout.

| Fault | 95447e04 | ff9dbda9 |
|---|---|---|
| None | 1.19 | 1.03 |
| A holder paused before the round | 4.95 | 1.15 |
| One holder paused during the uploads; two | 2.03; 4.77 | 1.51; 2.12 |
| A root killed; two roots paused | 1.24; 2.41 | 1.06; 2.24 |
| A domain killed | 2.16 | 1.15 |
| A clinic cut off; a third paused | 2.35; 2.36 | 2.16; 2.08 |
| A slow relay; a slow trainer | 1.89; 2.32 | 1.52; 2.12 |

After a domain's loss, the seals had waited a second for it to reconnect, and an abandoned transfer had held the next holder for 3 s. With both fixed (fddd7bd9), a real
`failure-at-peak --clinics 12 --model builtin --expert-size 1MB --gap 2.5 --hospital-notes 0` on 8 shared cores added 0.47, 0.65 and 0.82 s for `kill-domain`, and 1.35 s for `pause-holders`,
with full inclusion. Two of four earlier runs included only 89 and 97%, because the loss left lineages with fewer than three authors. That can still happen.

## A returning domain

| Cause | Effect in the simulation | Change |
|---|---|---|
| Contributions that were masked for two domains need three once the third is back. Nobody told their authors. | 4.7 s instead of 1.0 | The coordinator answers with new holders at once: 1.0 to 1.5 s. |
| Peers redial for up to 30 s, so their reports from the outage outlasted it. | Up to two returned holders counted as cut off, in 12 of 15 returns | Such reports are ignored for as long as the absence lasted, and at most 34 s. |
| A returned clinic with two unmerged contributions does not train that expert. It downloaded their merge in the background, while the round waited for it. | The following round took 1.9 to 4.9 s | All selected experts are urgent. |

The second probably also explains the one real round that deferred six lineages as unreachable: a cut-off holder counts for a save, and not for a merge. No schedule reproduced that deferral.

## What failed

- **Failing over on every suspicion.** Six overloaded storage peers for 200 clinics answered probes late, and 17,000 failovers raised their load. An upload now fails over once, and not
  within 30 s of any late answer. With 36 clinics on 2 busy cores, 143 failovers in 7 rounds became 13 in 9.
- **Assignments that are repeated only for new holders.** They also have to follow a change of domains, or one domain gets two key shares.
- **Five expected authors suffice for an advance admission.** While the gate changes, forecasts of 5 and 9 authors became 1 and 3, and 30 clinics included only 97%. It takes nine.
- **The clinic withdraws only what it was to train.** Under a disk limit, the opening omits assigned experts, and the round waited until its deadline.
- **Not built.** Mask sums that are sent encrypted before the seal would save one hop, and would put their key at the coordinator. Values of 20 bits would save 0.07 s, for a new stored format.
  Uploading before the admission, without any forecast, would leave holders with pins that no merge releases.

## What stands in the way

- **Masked values are dense.** Of `builtin`'s peer bytes, about 30 MB are steps and 24 MB uploads. Only a smaller update would bring back 24 MB.
- **A merge's coefficients depend on all its terms,** so no group is sealed before the last one. At 1,000 clinics with `transformer`, the median clinic saved at 2.1 s and was sealed at 4.3 s.
- **Two simultaneous faults take two timeouts,** about 1.1 s in all. Shorter timeouts cause the failovers described above.
- **An overloaded holder still counts as stalled:** the 36 clinics above gave up 376 uploads for that reason.
