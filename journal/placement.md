# Holders, groups and distribution

**Problem.** 700 clinics upload to, and then download, one expert; a handshake costs about 1.5 ms on each side; and the
links differ by a factor of 100.

**Choice.** A cohort is divided into groups of 24, each with a pair of holders chosen by load over bandwidth. The step
returns along the same connections: a member asks its first holder, which fetches it on demand from the relay above. The
coordinator sends only paths, a relay needs no notice, and a steady round opens no connection.

**Departures from the design.**

- Holders are not preferred for being cohort members. On the `reference` links the hospitals have 78% of the inbound
  uplink, and a partial sum takes 0.08 s from a hospital, 0.8 s from a large clinic and 4 s from a town clinic
  (calculated), all on the critical path.
- A full peer refuses rather than naming another. The requester's path already lists the next source.

**Wrong guesses.**

- Ranking by (load + 1) / bandwidth gave large clinics a group once hospitals had ten. On `scaled` at 200 clinics, a
  tenth of the merges then took 1.7 s instead of 0.1 s. The base load is now 4.
- A clinic first left its group when it stopped training that expert. The built-in trainer rotates its selection, so
  clinics changed holders in every round: at 1,000 clinics the round time p99 rose from 2.0 s in round 1 to 5.5 and 7.7 s
  (on a shared machine). Membership is now kept, and a group's size is the number that contributed in the last round.
- Re-sorting all peers on each connection was quadratic: 10.7 CPU-seconds before the first round at 1,000 clinics.

## Roots by CPU time

With low-rank updates a group's bytes shrank 14-fold, but a merge still costs a core about 0.2 s plus 4 ms a contribution. Ranking
by bandwidth left the hospitals with nearly all roles: at 200 clinics on one core each, their merges queued for up to 2 s while 50
large clinics were idle. A peer's cost is now its load times the larger of a group's CPU and link time, plus the link time once
more, and loads follow the groups' sizes. The busiest peer's merge time per round, calculated from the placements for Zipf cohorts:

| Clinics, links | By bandwidth first | By time |
|---|---|---|
| 40, `reference` | 3.2 s | 2.3 s |
| 200, `reference` | 2.4 s | 1.3 s |
| 200, `firewalled` | 3.2 s | 2.6 s |
| 1,000, `reference` | 1.6 s | 1.4 s |

A spare root needs only a downlink, so spares go to idle large clinics. Ranked by downlink alone they went to town clinics, whose
20 Mbps would then have to send the step after a failure; with a term for the uplink they went back to the hospitals. They now need
a tenth of the fastest uplink. Half of a group uploads to each holder, which halves the first one's forwarding. Steps no longer
return through a group's holders, but through each clinic's relay.

At 400 clinics one cohort of 130 committed about 3 s after an early seal in every round, which is what its bytes take at 100 Mbps. Groups
are placed before their size is known, and replacements were chosen among the best peers for a typical group, which need include no hospital.
A large group on a slow link now considers every peer, and moves to a faster one without the usual margin.
