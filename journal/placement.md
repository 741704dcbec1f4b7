# Holders, groups and distribution

**Problem.** 700 clinics upload to, and then download, one expert; a handshake costs about 1.5 ms on each side; and the
links differ by a factor of 100.

**Choice.** A cohort is divided into groups of 24, each with a pair of holders chosen by load over bandwidth. The step
returns along the same connections: a member asks its first holder, which fetches it on demand from the relay above. The
coordinator sends only paths, a relay needs no notice, and a steady round opens no connection.

**Departures from the first plan.**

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

## Three holders, and measured speed

A group of contributions of up to 256 KiB has three holders, each first for a third of it. The first group's are the roots, so no root downloads a
contribution, and the spare root with its three rules is gone. A substitute with a token load gets the copy of a holder that stalls, and then
takes its role. A contribution costs 1.8 ms plus its bytes at 400 MB/s, and a merge 25 ms plus the weights at 250 MB/s, on half a core.

| Signal of a slow machine | Verdict |
|---|---|
| Probe delays | A process that runs for 10 ms in every 200 ms answers all of them in time. |
| Lag behind the other roots of a plan | Exact, but unknown once the peer has no role, so it must get one again to show a recovery. |
| Training time against the fleet's median | Chosen. Every clinic trains in every round, on the core that also holds and merges. |

Roles lengthen the training, so a demoted clinic can look healthy. The demotion therefore doubles with each repeat. A link that is slower than
declared is not detected. With 20 real clinics on a busy machine and the hospital at a duty cycle of 5%, the others' round went from 0.54 s to
0.69 s, and the hospital held none of the last 300 contributions (one run). It had been 4 to 6 times as long, with 39% held.

**Wrong guesses.**

- The first cost model used the codec's size of a contribution, an upper bound of five times the real 32 KB. At 1,000 real clinics the 100 Mbps
  tier was then idle, while each hospital ran about four merges. Saves took 0.5 s at 200 clinics, which looked like cold connections; but clinics
  that trained late saved in 0.1 to 0.3 s, so it was the holders' queue. With the measured size, the most merges on one peer fall from 7 to 3 at
  200 clinics, and from 3 to 1 at 1,000 (calculated for Zipf cohorts).
- A witness's host got a higher cost as soon as it reported the witness. Its heap entry then no longer matched, so a small network had
  no holders until a round closed. Costs other than the load now change only with a rebuild of the heap.
