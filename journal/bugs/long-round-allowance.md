# A long round got more than one byte allowance

Fixed in part. **Found by** a model that reviewed 0.1.0.

**Cause.** The token bucket was refilled after each period, even while a round was open, as in a ledger outage.

**Fix.** An open round's bucket is not refilled, also after a takeover. Reconnections continue within the back-off, so the round can still close.

## The probes of a long outage

**Cause.** Probes and dials continued at a constant rate, and a back-to-back round whose commit was stalled kept the urgent rate of 0.4 s.

**Fix.** Urgent probes end after a period. After 15 minutes, or a quarter of a longer period, the intervals of probes and of refused dials grow in proportion to the
outage, so that each factor of e in its duration costs about 2% of the allowance. A coordinator without a working ledger states the duration with `LedgerOutage`.

| Simulated, 3 clinics and a standby, as shares of the allowance | At the start | 1 hour | 4 hours | 24 hours | Reconnection |
|---|---|---|---|---|---|
| Built-in model, after a round, an idle hour and a flood of requests: two witnesses stop | 66% | 72% | 74% | 76% | 64 s |
| The same: both coordinators stop | 66% | 73% | 77% | 80% | 429 s |

On a cluster of 7 clinics with back-to-back rounds, 1,350 s without three witnesses cost 370 kB, against 4,042 kB before. Rounds resumed after 15 s in both.

**Cost.** With the built-in model, a stopped coordinator is dialled after 0.7% to 2.9% of a long outage, and a connection that was lost silently is noticed after 5%,
or 20% if it led to a standby. With 20 MB experts these are 300 times smaller. A restarted clinic dials as before.

**Failed attempt.** Intervals that grew after one minute slowed the recovery from outages that the allowance covers.

## A clinic's restart loop in a long outage

**Fix.** A clinic stores the uptimes of its processes that dialled and were never covered. After eight in a row of under 15 minutes, the next dials once the outage's 2% admit its handshakes,
or after 1.5 times the longest uptime. The simulated loop of 40 restarts, 120 s apart, used 256% of a small allowance, and now stays within it.

**Cost.** The process that survives such a loop waits up to 23 minutes.

**Measured** on a cluster of 3 clinics with uptimes of 130 s, one run: each uptime cost 37 kB in the first 17 minutes, and 5 kB after 30. Slower probes are part of that, and 0.2.0 was not measured.

**Considered.** Blocking the host at the coordinator: by calculation, its SYN packets cost more than the handshakes that it prevents.

**Still open.** A logarithm is unbounded, and no protocol that resumes after every outage can do better than a sum that diverges. At these rates that takes decades.
Other handshakes during the outage are not slowed: a node that loses its disk in a loop, has longer uptimes, is refused, or is behind a NAT that drops its idle connection gets a new burst in each period.
Slowing them likewise would delay a repaired witness by 30% of the outage for each of its host's connections, which was judged worse than the excess.

**Tests.** `test_open_round_admits_at_most_one_allowance` and `test_ledger_outage_of_many_round_intervals_stays_within_one_allowance`. The expected failure is in
`tests/known_issues/test_allowance_overruns.py`.
