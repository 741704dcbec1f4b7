# Heads for everybody, through home relays

**Problem.** A step used to travel back along each cohort's upload paths, and a head carried its receiver's path. Once every
clinic needs every step, that is 64 connections a clinic, and 76,800 different messages a round at 1,200 clinics.

**Choice.** A head is the same for all clinics, and each clinic has one home relay for all experts. One connection then carries all its
steps, so the relay can order them by priority, and requests share frames. Relays get clinics in proportion to their uplink, and keep
them until they are absent or have 25% more than their share.

A clinic gets a frame when an expert that it waits for commits, with whatever other heads are pending. The rest goes to all clinics
1 ms per clinic later, which bounds those frames at about 5% of the coordinator's CPU. For 64 heads and 1,200 clinics, choosing and
encoding the messages takes 0.05 to 0.09 CPU-s a round, for 7,300 frames, without the socket writes. Rebuilding the tree takes 3 to 7 ms.
Encoding each head once was not needed.

**A wrong guess.** At 200 clinics, 2 of 13 rounds were 3 to 4 s longer, and we suspected a paused relay. The byte counters showed
idle downlinks, one late step, and no pause of a relay. All 20 relays asked the first holder, which had an uplink of 20 Mbps:
1.2 s for each of its lineages. Holders are now listed fastest first, equal ones share the requests, and if all are slow, one
relay fetches the step and serves the others. In the next run of 10 rounds the worst p99 was 4.5 s, against 6.9 to 8.3 s; that run had other changes too.

## Failures at the peak, 100 clinics

**A third of the clinics paused.** Three clinics served their merges late, the last after 14.5 s. We suspected timeouts along paused relays.
The logs show 32 of the 67 running clinics failing on one blob of expert 4, and the three sources that they name were all paused.
The other 35 clinics reported every expert current during the pause, so the version was available, but no head named a running source.

A relay that requests a head again now gets three live relays after the holders, different ones each time. They are asked as holders, so
they serve only a local copy and form no cycle. Other clinics get none, because they retry through their relay. Three add about 100 bytes
to a head. A relay that lacks the blob answers `not_found`; if no source has it, the requester turns from the step to the whole package.
The effect on the round time has not been measured.

**Open: slow refresh after the pause.** For the next minute, many remainder merges waited 6 to 15 s for their inputs. A coordinator
failover falls into the same period. Whether those transfers delay the refresh, which has a lower priority, is unconfirmed.

**Open: a holder at 5% speed.** Four clinics served after 4.5 to 6.1 s, and all others within 2.9 s. The logs do not record relays, so it is
unconfirmed that the slow node was theirs. A clinic that is no relay stays with a relay that answers probes. It cannot tell a slow relay from a slow
holder behind it, so a plain timeout would send all clinics to the holders at once. A standing second relay avoids that (hedging.md).

## The rules in 0.4.0

Each clinic downloads through one home relay. The coordinator picks up to one relay for 8 clinics from the inbound
clinics with the fastest uplinks, gives each a number of clinics in proportion to its uplink, and replaces one that is
absent. A relay serves its own copy, or fetches the blob while it passes it on. If it fails, the clinic turns to its
backup relay, and then to the version's holders. A clinic connects to both relays as soon as they are named.

| Situation | What happens |
|---|---|
| A clinic contributes to an expert | It subscribes at its relay, and the relay at a holder of the head. A root pushes a step of up to 1 MiB as soon as it has computed it, so the step usually arrives before its head. |
| A download of up to 256 KiB takes 2.5 times the recent median, and at least 0.35 s | It is *hedged*: a clinic also asks its backup relay, and a relay also asks the next holder. Time in which the clinic's own downlink is busy does not count. |
| There are more than 128 relays | The first 128 download from the holders, and the others through those. |
| A version's holders have under half of the relays' uplink, and would need over 0.15 s to send each a step | One relay acts as a *gateway*: it gets the head at once, and the holders upload only to it. Other relays bypass it after two hedged downloads. |
| A relay reaches no holder | It requests the head again. Each answer names up to three more relays, which may have the version already. |
