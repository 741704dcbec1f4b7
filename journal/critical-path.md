# The critical path from a trained delta to an installed version

**Problem.** With masks, `builtin` at 30 clinics went from 0.87 to 1.47 s, and at 1,000 clinics a few saves came 2 to 5 s after the others. We logged every
message, fsync and flow of each node, with its connection's window and pacing rate, and followed the last contribution of each round.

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

## Faults

TABLE

## A returning domain

| Cause | Effect in the simulation | Change |
|---|---|---|
| Contributions that were masked for two domains need three once the third is back. Nobody told their authors. | 4.7 s instead of 1.0 | The coordinator answers with new holders at once: 1.0 to 1.5 s. |
| Peers redial for up to 30 s, so their reports from the outage outlasted it. | Up to two returned holders counted as cut off, in 12 of 15 returns | Such reports are ignored for as long as the absence lasted, and at most 34 s. |
| A returned clinic with two unmerged contributions does not train that expert. It downloaded their merge in the background, while the round waited for it. | The following round took 1.9 to 4.9 s | All selected experts are urgent. |

The second probably also explains the one real round that deferred six lineages as unreachable: a cut-off holder counts for a save, and not for a merge. No schedule reproduced that deferral.

## What failed

- **Failing over on suspicion.** A holder turned to the substitute when a delivered probe was half overdue, and answered only after its report had left. A paused holder then cost
  0.09 s less in the simulation, and rounds with random pauses nothing less. The seal preceded the coordinator's verdict, so the plan named the paused holder. Deleted.
- **Five expected authors suffice for an advance admission.** While the gate changes, forecasts of 5 and 9 authors became 1 and 3, and 30 clinics included only 97%. It takes nine.
- **The clinic withdraws only what it was to train.** Under a disk limit, the opening omits assigned experts, and the round waited until its deadline.
- **Not built.** Mask sums that are sent encrypted before the seal would save one hop, and would put their key at the coordinator. Values of 20 bits would save 0.07 s, for a new stored format.
  Uploading before the admission, without any forecast, would leave holders with pins that no merge releases.
