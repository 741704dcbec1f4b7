# The coordinator's byte allowance

This mechanism was replaced; see [byte-limiter.md](byte-limiter.md).

**Problem.** P3 must hold for any configuration that is accepted, and with a tiny model the protocol's own messages come
near 10% of a full exchange.

**Metering.** Counting in the application would miss TLS and TCP/IP headers, which are about half of a small message. The
meter reads each socket's `TCP_INFO` instead, and adds 52 bytes a segment.

**Reservation.** 10 KB a clinic, 3 KB a contribution and 7 KB a merge, plus twice the shared parts. Probes get up to 45%
of the rest and history copies 10%; the shared sample gets what remains.

The first estimates (12, 4 and 10 KB, with fixed shares) refused the default model on 3 to 5 clinics, although such a
network uses 2.1 to 4.6%. With the present ones, measured over 12 rounds with pauses at or near the smallest accepted size:

| Clinics | Expert | Median share | Worst |
|---|---|---|---|
| 8 | 8 KB | 2.8% | 4.5% |
| 24 | 5 KB | 4.4% | 6.3% |
| 100 | 4 KB | 4.8% | 6.9% |

**A leak that the budget missed.** With peer links cut and hourly rounds, each blocked contribution asked for new holders
every 8 s: 3.4 kB/s measured, or 12 MB a round against an allowance of 5.9 MB. A clinic now asks once per round for each,
and otherwise once per two idle probe intervals in all.

**API floods.** The reservation assumes 8 contributions per clinic and round, and even a refused one costs 1.8 kB. A fixed
quota per clinic would have refused a client that contributes to all 64 experts while the network had bytes to spare. The
coordinator watches its meter instead, and throttles the clinics' APIs at 70% of the allowance.

That was not enough. The last independent check let clients poll for a future version between two rounds, up to the 70%;
the next round then added its own 37%, for 10.72% of a full exchange. Optional traffic now stops wherever a whole round
would no longer fit behind it, shared updates are accepted against the live meter, and a clinic repeats a futile head query
at most once per probe interval.

**An expired certificate.** Following the runbook by hand showed another leak. TLS 1.3 delivers the coordinator's alert after the
client's handshake, so it looked like a lost connection and was redialled every 0.3 s: 10.8 kB/s measured, or 38 MB an hour
against an allowance of 2.5 MB. Rejections and refusals now back off to 5 minutes.

## One limit at the link

**Problem.** Each leak above got its own limit, and two more reached 13 to 20%: reads retried against peers that reset
connections, and a coordinator in a crash loop, at 0.3 MB a restart on three clinics.

**Requests.** The broadcast throttle depended on every caller asking, and lagged the meter by up to 1.2 s. A fixed quota had
been rejected above. Credit has neither fault: the link charges each message that a round does not reserve, and asks for more
when half is spent. A clinic's total may not exceed what remains for the others, so one flood takes at most about half.
Repeats of `Held` are dropped instead of queued, because a late one could overtake the report of that blob's loss.

**Restarts.**

| Option | Verdict |
|---|---|
| Long restart delays in the systemd units | It depended on the service manager, and still exceeded small allowances. Removed. |
| The coordinator stores its meter on its disk | The disk may be lost, and a standby does not have it. |
| A ledger record of the use | It would move sequence numbers at arbitrary times. |
| A field in each batch's header | Chosen. The shared parts' transfers are written ahead. |
| The coordinator refuses clinics | The handshake is already paid for, and a stopped coordinator's resets count too. |
| Each clinic has a fixed share for reconnections | It would delay a clinic's third restart while the network had megabytes to spare. |
| A debt at the clinic, which the coordinator settles while it has room | Chosen. The clinic stores it, which also bounds its own crash loop. |

Most of a restart was the reload of the shared parts, which now needs room in the allowance. A Hello goes only to an active
coordinator and is compressed, and recovery reads only the batches that the local copy lacks.

**Wrong guesses, all caught by the simulation's byte count.** The debt limit first came from the coordinator, which a crash
loop never lets speak; it now follows from the genesis record. A settlement forgave attempts that no meter had seen; the
clinic now reports them. The limit's floor of 16 KB was not deducted from the budget.

**Reservation.** Rounds now measure 37 to 39 kB a clinic, with all 64 heads (8 and 60 clinics, 16 KB experts, no shared
updates). The estimates are 10 KB a clinic, 2 KB a contribution, 4 KB a merge and 0.3 KB a head: 49 to 77 kB. Probes get at
most 30% of the rest.

**Standbys.** A directed schedule wiped two coordinators alternately, and counted the bytes of both machines: 9.4% and 10.08% at 8 clinics with 16 kB
experts, and 10.16% with 8 kB. The budget reserved one debt a clinic, but clinics and witnesses have one for each coordinator. Dividing the limit among
the addresses would have delayed the second failover of a small network. The coordinator now learns the number of standbys from the witnesses, and
reserves their debts, up to 45% of the spare bytes. The schedule then used 6.8%.

## One token bucket, and admission at the coordinator

**Problem.** The debt was stored at the clinic, so a restart from an empty disk erased it, and a damaged `dials.sqlite` kept the
clinic down. Nothing limited the batches that were sent again to a witness. Shares of a full exchange, counted by nftables over
50 s of each fault (8 clinics, a standby, 16 kB experts, hourly rounds, one run each):

| Schedule | Before | After |
|---|---|---|
| `wipe_clinics_in_loop` | 11.0% | 3.3% |
| `wipe_witness_host_in_loop` | 10.4% | 1.7% |
| `fail_witness_writes` | 21.0% | 0.9% |

With a backlog of 12 rounds the last one reached only 9.3% in 50 s, so it was given 24.

| Option for a clinic without state | Verdict |
|---|---|
| Refuse it after the handshake, with a time to retry | 5 kB a connection is already spent, and the next process forgets the time. |
| Close the listener | One restart loop would lock out every clinic, and each attempt still costs SYN and RST. |
| A socket filter that drops SYN packets by source address | Chosen: 60 bytes an attempt, no privilege, and other hosts connect as usual. |
| Let the minimum model size cover the SYN packets | One a second is 216 kB an hour, more than a clinic's part at 16 kB. Existing networks would not open. |
| A new process waits before each SYN | Chosen. It costs 2.6 s at each start of the built-in model with hourly rounds, and 62 s with daily ones (calculated). |

The directed schedules turn that wait off, because it would keep their clinics from dialling at all.

**Failed: a throttle instead of credit.** The coordinator counted each request as it arrived, and told the clinic to stop. The
simulation reached 515 kB of 500 kB (`reset_peers_and_retry`, seed 4); the likely cause is that a released clinic sends its whole queue
within one round trip. Requests therefore still draw tokens in advance.

**A second window.** The count restarted at a round's close, so a round's shared updates and the following idle time could each use
all optional bytes. A round's optional bytes now stay deducted until the next opening. The smallest network pays for it: after its
first round, a built-in network of 3 clinics allows 4 coordinator restarts before it backs off.

**Reserve for SYN packets.** At 400 B/s it took 6 to 8 points of the allowance from the optional bytes of small networks with
back-to-back rounds. It is now 100 B/s, and overlaps the probes that a blocked clinic does not get.

**Uploads counted as reconnections.** A session that ended before its reset was charged all that it had sent, the shared parts
included. Five quick coordinator restarts then kept 3 neural clinics away for an hour. Only the Hello and the received frames count now.

**The refill.** All 8 clinics wiped in a loop for 268 s used 5.5%, and 130 B/s once blocked. Extrapolated to a whole period of two
hours that is about 10%, so this size has no margin with a standby: the back-off's reserve is capped at 45% of the spare bytes. A refill of
2.5% of a clinic's part instead of a whole burst failed the simulation's liveness rule in 6 of 20 coordinator crash loops, and was not kept.

**Not achieved.** The source grew by 290 lines: admission, its filter and the limit on resent batches are new, and the shares
of the allowance are still needed. If a coordinator loses its disk at every start while clinics restart too, neither end can tell
a start from the first one, so only the wait before the first SYN bounds their handshakes.

## Independent review: restart loops at both ends

**Problem.** Without `dials.sqlite`, the last case above also included clinics with intact disks, which had been bounded before. The
new action `loop_all_crashes` exceeded the allowance in 8 of 10 seeds. It now does in 0 of 20, but in 3 of the 40 seeds from 1000
(1017, 1019, 1030). In those, five witness hosts with intact disks make 10 to 12 handshakes each in one period, which the capped reserve
of an allowance of 100 kB a clinic does not cover.

| Option | Verdict |
|---|---|
| Every new process waits for the cost of its handshakes | The only bound that needs no state. Each ordinary restart of the built-in model would take 3.6 minutes a connection. |
| The witnesses keep the counts | A wiped coordinator accepts handshakes before it hears them, and none after they have backed off. |
| The clinic stores its counts in a checksummed cache file | Chosen, for intact disks. It also keeps the coordinator's period. |
| A clinic with an empty disk waits for the cost of each handshake | Chosen. The wait is at most a tenth of its certificate's age, which admits about 55 more handshakes after each issue with the defaults (calculated). `join` writes the file, so a first start does not wait. |

The wait before a SYN is now at most a tenth of the time since the stored last connection. A blocked loop cannot advance that time.

**Not achieved.** A clinic that returns to the same old disk at every start, against a coordinator that also forgets, repeats an
ordinary start exactly. Only a slower ordinary start can bound that: setting `has_lost_counts` at every start would prolong each
outage by a tenth. `reconnect_bytes` is negative for the built-in model on 3 to 5 clinics, so the reserves overlap by 7% of the
allowance, or about 30% with a standby (calculated): the shared parts take precedence. Existing networks with 16 kB experts
and a standby keep their capped reserve.

**Coordinator restarts.** Each commit reserved one load of the shared parts, also when the allowance admitted none, and each
restart added those 272 kB to the level. A built-in network of 3 clinics with hourly rounds backed off after 4 restarts, and
now allows at least 15. With a standby it still allows 3, because a round's own bytes reach the threshold (one run each).

**A backlog of declarations.** `reset_peers_and_retry` left about 100 declarations at each clinic. Each needed its own
request for tokens, frames and commit, so a round answered 16 to 20, and 3 of 20 seeds did not settle. A request now names the waiting
bytes. Grants of half an equal share of the bucket still failed 1 of 20 seeds, and up to 4 ordinary grants at once 1 of 100. Up to 8
failed 0 of those 100. The allowance itself limits the rate, and of 60 new seeds one (1030) still needs more than the 120 s.

**Second reading of the test changes in 210b6bd.**

| Change | Verdict |
|---|---|
| `restart-renews-allowance` | As strict: the same argument is dropped. |
| `no-redial-limit` | It now disables both ends, under the same rule and schedule, and is detected. Accepted; `loop_all_crashes` covers the clinic's end alone. |
| Budget tests | As strict. The one changed sum counts all optional bytes (19 to 75% of the spare bytes), instead of a third of them and 10%. |
| `test_debt_survives_a_restart_and_expires` | **Weaker**: its replacement had no restart, and the property was lost. Restored as `test_counts_and_period_survive_a_restart_and_expire`. |
| Directed restart loops | The limit and the duration are unchanged, and both the disabled wait and the backlog of 24 rounds add traffic. They now also remove the clinics' counts, so that they still test the coordinator's admission. |

## The sum of all reserves

**Problem.** The back-off's reserve was capped, but the back-off itself was not. Clinics with old or unwritable disks dialled at once.

With N clinics, L = (N + witnesses) x coordinators links, a burst B, SYN bytes S, a handshake H = 5 kB and a scale s, a period uses at most

    round + probes + optional + covered reconnections + first tokens (5% of spare) + margin (3% of spare)
          + L x (2 s B + H) + max(N s S - probes, 0)  =  allowance.

`compute_byte_limits` solves this for s between 0.2 and 1, and gives the rest to the optional bytes. The coordinator sends s with the period.
A clinic with lost counts pays for SYN packets and handshakes from S, in advance. The built-in model on 3 clinics has s = 0.64, or 0.45 with a
standby, and keeps its optional bytes and probe intervals.
`test_all_reserves_add_up_to_at_most_the_allowance` runs the real limiter against the sum, for 3 to 1,200 clinics, 0 to 2 standbys and four intervals.
`loop_all_crashes` now passes the 40 seeds from 1000, and 40 new ones.

A wait that began after the limiter's delay failed the liveness rule in 1 of 20 coordinator crash loops. The two now overlap: 0 of 60.

A first burst below one handshake kept new clinics away for a whole period after one restart (`reset_peers_and_retry`, seed 1023).

**The back-off's share with standbys** fell from 45% to 38% of the spare bytes. On the commit at which seed 1030 missed the 120 s, 39% raised
the optional bytes from 138 to 164 kB, and it settled in 101 s. At 30%, `wipe_coordinators_in_loop` used 8.8 to 9.2% in 50 s (4 runs of 23 to 25
restarts), which leaves no margin for the rest of a period. At 38% it used 7.4 and 7.6%, on a busier machine with 15 and 16 restarts.

**Not achieved** (all calculated).

- A start from a filesystem snapshot equals an ordinary start. If an ordinary start waits at most 60 s, a loop makes 120 handshakes in a period of
  two hours: 600 kB of the built-in model's 841 kB a clinic, and about 200 kB more while the wait grows. On 3 clinics, the round and one
  aggregation already take 73%, so a bound would need waits of about 20 minutes after an ordinary outage. The minute was kept. These handshakes
  are reserved where they take at most 10% of the spare bytes. A copied file and a failed write are detected, and count as an empty disk.
- The wait of a clinic with lost counts reaches its maximum only when its certificate is ten times as old, which is 37 minutes by default.
- The sum allows each link to exceed its burst by one handshake. A Hello, a Welcome or a recovery's read may be larger. The stored counts
  limit how often, so they were kept.
- With 8 kB experts and a standby on 3 to 8 clinics, L x H alone is 15 to 19% of the allowance, and the sum is 111 to 113% at s = 0.2.

**Second reading of 80f34d0: accepted.** Limit and duration are unchanged, and a clinic without stored counts dials at least as often as
one with them. Without the change, a wiped clinic would be killed before its first dial, and the schedule would test nothing. The price
is coverage: no directed loop now has a wholly empty disk or intact counts, which only the simulation and the dialer's tests have.

## Repeated recoveries

`measure_wipe_loop` simulates 64 experts and 840 kB a clinic. After 14 rounds a recovery reads 70 to 110 kB. The coordinators are then wiped
1 s after each recovery, for one period. Each figure is one run, as a share of the allowance. "Drained" spends all optional bytes first.

| Scenario | Before | After |
|---|---|---|
| 5 clinics, standby, 300 s rounds | 136% | 93% |
| The same, one witness from the same old disk at every start | 134% | 92% |
| 5 clinics, standby, hourly | 107%, without the round | 72% |
| 5 clinics, standby, back to back | | 57% |
| 3 and 8 clinics, hourly, all restart, one from the same old disk | | 86%, 68% |
| 3 clinics, hourly, all from the same old disks (outside the fault model) | | 929% |
| 3 and 5 clinics, hourly, drained, 272 kB of shared parts | | 91%, 97% |
| The same on 3 clinics, with one old disk | | 98% |
| The same on 3 clinics with a standby, without and with one old disk | | **108%, 119%** |

The first four rows preceded the last fix below. The first recovery takes about 1 s, as before. The causes:

- The first commit of an epoch preceded its first meter reading, and a former standby never counted its read.
- History pages and a standby's snapshot were lost from the level by a crash. From 32 kB, they are now committed first.
- Each epoch renewed the first tokens, and any of them admitted a whole snapshot for a standby.
- Nothing was withheld for the reads that follow the last covered one. A witness with an old disk could be the source of all of them.
- Traffic without records, such as confirmed reads, did not cause a commit of the level.

**Not achieved.** After a drain, 3 clinics with a standby use 91% before any restart: the probes of witnesses, standbys and the lease add about 250 kB
beyond the probes' reserve. `recovery_bytes` reserves those and the recoveries, but only where the shared sample stays whole. On 3 clinics the reserve would
prevent every aggregation. A witness that delayed its first uncovered read would make one ordinary disk loss last up to a period.

A scale below 0.2 would not help existing networks with tiny experts: their links already make only one handshake in a period.

## Counts across a change of the period

**Problem.** On its second start after an upgrade, a healthy clinic waited 1,940 s. The first guess, an outage derived from an old certificate, was
wrong: its record was current. Counts were stored as seconds until the refill, without the period that defines them. The old configuration had no
`round_interval_s`, so the first process assumed a period of 7,260 s, stored 0.28 bursts as 2,000 s, and stopped before the coordinator's reset.
The second had a period of 60 s, and read 33 bursts. The coordinator had the same fault in its file, and in memory whenever a reset of some
nodes changed the period of all. A longer period had the opposite effect, and released nodes that were over the limit.

Both files now store bursts, and `set_period` converts the counts in memory. Clamping a restored duration to two periods would still have delayed
a node below its limit by a whole period. No release wrote the earlier formats, and their counts are ignored.

**Unchanged.** A node whose uncovered bytes exceed its burst still waits, for up to a period. That includes a witness host that stops between a large
recovery read and the following reset.

## One sum over all terms

**Problem.** The sections above end with cases in which availability or the shared aggregation took precedence over P3. Reading the sum against the
simulation's frames showed that it lacked more than the recoveries:

| Missing term | Size (simulation, 3 clinics, a standby) |
|---|---|
| Probes of witnesses' and standbys' connections, and the lease | About 250 kB an hour |
| The Hello and the heads after a handshake, which was counted as 5 kB | 17 and 9 kB a clinic |
| The copies of a snapshot | 100 kB, in a round of 155 kB |
| Keepalives after one dropped idle connection | 216% of the allowance in a drained hour |
| A new process's probes, every 5 s while the coordinator has no quorum | 104% in a drained hour |
| A standby's own handshakes, when it takes over | On real processes, 14 alternating disk losses of 106 kB each stayed covered, and 8 clinics used 9.6% of a full exchange. In the simulation, 5 clinics used 139% of the allowance. |

`compute_byte_limits` now subtracts every term, and one `rate_factor` moves probes and bursts between their minimum and maximum. The ledger's reserve follows
its live size, because a static one would prevent the first aggregation of 3 clinics. A round reserves 0.8 kB more a contribution and 1 kB more a merge,
which covers the 1,555 kB measured at 24 clinics. `check_model_size` keeps the old values, so that existing networks open.

| Option for repeated recoveries | Verdict |
|---|---|
| Only the source counts its read | The earlier design: 4 to 6 reads pass uncovered. |
| The coordinator derives the level from the promised epochs | It lacks the number of clinics, and with it the limit, until it has read. |
| Every witness of the quorum counts the read at the promise | Chosen. One witness with an old disk cannot admit another read. |

**Tiny models.** A longer period does not help, because P3 counts bytes per round. A round with fewer experts does. A random subset starved some experts for over
14 rounds, so each clinic takes its own in turn; a large fleet also gets a random subset, which bounds the heads.

Shares of the allowance from `measure_wipe_loop`, one run each, all with a standby. "Timed" restarts each process as soon as it has dialled. The figure marked * precedes
the last two changes, which added 126 kB to the smallest network's optional bytes and postponed early handshakes.

| Scenario | Before | After |
|---|---|---|
| Built-in sizes, 3 clinics, hourly, drained, coordinators wiped | 104% | 77% |
| The same with one clinic from a snapshot | 116% | 73% |
| The same, timed | 122% | 100% by the sum alone; 70% with early handshakes postponed |
| The same on 8 clinics, not timed | 109% | 64%* |
| All 3 clinics from snapshots, timed, not drained | 1,649% | 28% |
| The same, drained | not measured; 681% by the sum alone | 80% |
| 8 kB experts, all nodes restart in a loop, 3 and 8 clinics | 114%, 145% | 51%, 47% |

The drained rows had the built-in model's shared size patched into `compute_byte_limits`. The simulation may patch no code, so its tests now give the genesis
shared parts of that size: 76%, 73% and 70% in the first three rows, and 127% before in the third. Deducting the size from the allowance was milder, because the
aggregation then takes no precedence: the timed row was 99% before and 52% after.

**Wrong guess.** The first version stopped the aggregation of 3 clinics with a standby and hourly rounds, and no test noticed: the load of the shared parts required
four times their size. `test_every_hourly_round_aggregates_the_shared_parts` now covers that network.

**Cost.** The built-in model with hourly rounds probes idle clinics less often: every 33 s instead of 26 on 3 clinics, 28 instead of 11 on 5, and 12 instead of 8 on 8
(42, 38 and 25 s with a standby). The simulation's allowance of 100 kB lost half of its optional bytes, and `reset_peers_and_retry` missed its 120 s in 4 of 4
seeds. Compressed backlogs and refusals, and larger grants, brought that to 1 of 18 (seed 13, with 644 declarations), against 1 of 60 before.

### Clinics that start from a snapshot

Slots on the wall clock cannot bound these. A start from a snapshot of time 0 at time t has the same disk and clock as an ordinary start after an outage of t. If that one
dials within w(t), a loop dials at t, t + w(t), and so on. With w(t) = min(t / 10, 60 s), that is over 100 times an hour for each connection. A witness's host has two, so
its handshakes take over 1 MB, or 40% of 3 clinics' allowance. Ten attempts an hour would need w(t) of about t, which doubles every ordinary outage.

Only the cost of an attempt can fall, and only if the other end knows that it has forgotten. A coordinator with an empty disk does, so it ends a marked handshake after the ClientHello, at about
1 kB, and no recovery follows. The mark is an upper-case server name: a constant one could be refused by a proxy that compares it with the host, and Python's `ssl` cannot refuse by ALPN.
One fault alone never waits for this. A restarted witness that an empty coordinator needs waits 3 to 5 minutes with the built-in model and hourly rounds (calculated).

**Not achievable.** If the coordinator starts from an old disk too, both ends see an ordinary restart of both, and must complete the handshake. The count above then applies in full.
If all witnesses also return to a snapshot, no state anywhere records a recovery: a restart every 700 s used 164% before this change, which does not bound it. That loses committed records as well.

**Not achieved** (calculated). The worst case of a full ledger, with a snapshot, a recovery and all sessions in one round, exceeds the allowance even at one expert a clinic for 64 experts of
at most 16 kB on up to 12 clinics, 20 kB with a standby, 24 kB with two, and smaller experts on larger fleets. Only 0.1.0 and `cluster up` create those. A wipe loop after 150 rounds with 8 kB experts used 94% on 3 clinics.
Postponed handshakes, and the SYN packets of an outage's first minutes, have no reserve of their own.

## A second check of the sum

### Backlogs

Seed 13 of `reset_peers_and_retry` passed again after unrelated changes, but 4 of seeds 0 to 43 missed their 120 s. Those have 5 witnesses on 5 or 6 clinics,
and used only 103 to 214 kB of their 500 or 600 kB in a round. Each row was added because a seed still failed with those above it.

| Change | Result |
|---|---|
| Burst refills that have lapsed become optional. Withheld bytes fall to 0 over the round interval, not the period. | Seeds 16, 31 and 43: 94 to 98 s |
| First tokens no longer drain the optional bytes too. A waiting declaration on a refused base costs 1,000 tokens, not 2,000. | Seed 21: 96 s. One of 50 new seeds failed. |
| Commits are 0.1 s apart while declarations wait. | Seed 46: 97 s, or 118 s if only between rounds. One of 40 new seeds failed. |
| A backlog frees the reserve for its clinic's leftover tokens. All frames with a later refusal are compressed. | Seed 113: 97 s. Seeds 134 to 183 all settle within 77 s. |

A larger minimum grant, a smaller one just before the refill, and postponed snapshots did not help.

### Early attempts

A blocked process sent 20.6% of its part in SYN packets, because the waits of an outage's first minutes are shorter. The rate now leaves 70 attempts of 120 bytes, at most 2%.
Deducting all 8.4 kB from a part of 125 kB delayed the first SYN beyond 100 s, which three tests detected.

The reserve for restarts from a snapshot now starts where the postponed handshakes fit. With the built-in model's default size, 3 clinics would need a third of their allowance,
and so lose the shared aggregation. That size has this reserve on 1,200 clinics, but not on 100.

### Undetectable restart loops

The argument that a start from a snapshot equals an ordinary start holds. It bounds the number of handshakes from below, though, and the reserve used it as an upper bound on the bytes:

- It counted 5 kB for each attempt. A completed one also has its session and the holders' reports, 186 kB for 3 clinics. The reserve now includes them.
  The waits pay only for handshakes, and shorten as the model grows, so on 24 clinics or fewer no size fits in a tenth of the spare bytes.
- Its 70 early attempts assume one snapshot. Each newer snapshot restarts the series.

One run each in the simulation, with 3 clinics, a standby, hourly rounds and drained optional bytes. Both coordinators start from one old disk:

| Experts | Clinics from a snapshot | Starts | Share of the allowance |
|---|---|---|---|
| 64 kB | 1 | 75 in an hour | 91% |
| 1.5 MB | 3 | 130 in an hour | 85% |
| 1.5 MB | 1, renewed every 20 s | 400, then stopped at 1,604 s | 90% |
| 1.5 MB | 3, renewed every 20 s | 176 | 100% after 376 s |

### Tiny models

The calculated worst case is real. Each network has a standby, and ran until a snapshot was due. Both coordinators then lost their disks before, during or after the next round:

| Experts; clinics; rounds | No fault | Worst of the three | The same, and all clinics restart |
|---|---|---|---|
| 8 kB; 3; 228 | 56% | 120% | 144% |
| 8 kB; 5; 148 | 61% | 110% | 139% |
| 16 kB; 3; 174 | 29% | 61% | 73% |

A recovery after the round reads only 27 kB and still reaches 112%, because the handshakes and sessions follow the snapshot's copies. So closing the round cannot help, and a wait would have to
follow every fault, for up to a period. A postponed snapshot leaves a longer read, which reached 100% and 124%. Instead, `cluster up` now refuses a new network whose shrunk round does not fit
beside a full ledger. It cannot use the limit of `init`, because four fault tests need 16 KiB experts to exhaust the allowance.

## Rollbacks and the ledger's reserve

`lose_disks_after_compaction` failed in both variants after the reserve had begun to follow the ledger's size. Its rollbacks leave 45,000 retained versions,
for which the reserve exceeded the whole allowance, so no request got tokens and a wiped witness got no history. Holders report blobs, not versions, so the reserve
now counts distinct digests. Repair still writes one `holders_changed` for each of those versions, 25,000 to 31,000 in that schedule.
