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

**Not built.** A standing second relay for each clinic. The coordinator replaces an absent relay about as soon as its clinics
notice, and their downloads then resume at the new one.
