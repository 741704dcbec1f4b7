# Whom a round waits for

**Problem.** With 5% of the clinics paused, every large cohort lacks someone, yet 99% of the other clinics' contributions
must enter the round's merge. Any clinic that is awaited delays all 8 of its lineages, and through them nearly everyone.

| Observation | Change |
|---|---|
| A clinic that wakes in mid-round still has up to 17 s of uploads. | After an absence of over 2 s it is not awaited again in that round. |
| `scaled`, 200 clinics: one round took 46 s against 22 to 25 s. A rural clinic had woken before the round, and fetched 8 full experts behind 16 concurrent background refreshes. | A head lists the missed steps, up to 5. Refreshes run two at a time. The last 0.5% of the contributions get only 8% more time. |
| Rounds at 1,000 clinics, and in a fault run, lasted until the 45 s deadline although all merges had committed in 1 s. | The round waited for the author of late work to serve a merge that it did not follow. Only API authors, which the ledger now records, are added that way. |
| On 50 machines both holders of two heads paused 2 s apart, while holders were probed slowly; inclusion fell to 98.5%. | Head holders are probed fast in every phase, and repaired after 1 s. |
| A head holder without peer links failed first in every plan, and its report excluded healthy contributions. | A contribution is excluded only on two roots' word. |

Deferral does not wait for the deadline. Once the live members have saved, a lineage with under half of its expected
examples defers at once, since waiting would hold the round open for a named peer.

The straggler share began at 0.5%. On starved cores that cut 1.5% of the rural tier, which is a quarter of the clinics, so
it is now 0.25%: at most 1% of that tier.

The rule applies only when the next round is due, so hourly rounds wait for everyone until the deadline.

After a partition of the coordinator, sealing was held for only 1 s after the last session had dropped. 1,000 clinics need
several seconds to reconnect, so one round of the final check deferred 95 lineages. The hold now lasts while clinics keep
arriving and a tenth of them are still missing.

## The rules of a round in 0.4.0

A round awaits a clinic for as long as it answers probes, with these exceptions:

- A clinic that returns after more than 2 s of absence, or restarts, is no longer awaited in that round. After a restart it trains
  only the experts that it had announced and not saved, while their lineages are unsealed. A new coordinator, which lacks the announcements,
  excludes the experts for which the ledger has its contribution, and counts them against the round's limit.
- A clinic that cannot reach two holders withdraws, and keeps trying in the background.
- Once nine tenths of the clinics have saved, sent their shared updates, served or reported, the others get as much time again, and at
  least 1.1 s. No such timer runs with fewer than ten clinics, or in the last round of a limited run.
- In a large network, a few stragglers get only a part of that time, counted from the last clinic that finished. The part is 150 times
  their share of the clinics, so one of 1,500 gets a tenth. An author always gets twice the time that its uplink needs.
- Once at most one in 125 clinics of each link class has not saved, they get a twentieth of that time, and it counts as no miss.
  A class is an octave of uplink rates, with or without inbound connections.
- Clinics that have only just returned are not awaited if they are the last ones, and at most one in 300.
- A clinic that has missed two seals in a row is not awaited until it finishes in time. One that missed a seal with nothing saved is not
  awaited until it saves something. After one miss, a clinic that is still training when all others have saved gets no grace period.

A clinic that trains for over three times the median plus 0.3 s is *slow*. So is one that serves its merges over a median round time after the last
commit, unless over a tenth of the clinics do; that also counts as one miss. Other peers replace it as a holder, root and relay for 2 rounds,
and each repeat doubles that, up to 64. A training time above half of that limit already counts against a holder. After each round, holders,
their substitutes and the relays open the connections that they lack, so a merge needs no handshake.

A clinic reports the peers that it has failed to reach for about 5 s, and dials them until they answer. One that is on two or more failed
links between inbound clinics, after those with more are set aside, is *cut off*, unless only three inbound clinics are left. It is no holder, root, relay or source until its links return. Reports about a clinic
that has just returned from an absence are ignored until its peers have redialled. If a holder
of the shared parts is cut off and they get no update, the next round commits the same weights again on other holders.

While no clinic at all answers, or many reconnect at once, the coordinator suspects its own link and seals nothing. With a round interval,
it then waits until the clinics are back, for as long as their back-off may take: at most a fifth of the interval, and four minutes.

A lineage merges what is saved. Its coefficients are multiplied by the saved share of the expected examples, so a minor contributor
does not take the step of a main one that is absent, has withdrawn, or has no reachable holder. Late work enters the next merge with a staleness discount. If all holders of a saved contribution are
absent, the merge waits about 2 s plus the upload time for its author to place it again.

The examples of a clinic that is absent, or fails to select its experts, are expected for two rounds. A new coordinator reads them from the saves in its history.
Until it has those, it uses the expert's recent merges on any lineage: the exact count of a clinic with at least
a quarter of a merge's examples, and the mean count for the latest merge's other trainers. Merges of 0.1.0 supply none.

Training that outlasts its round runs to its end, and its updates are late work. A trainer that is busy for longer than
the deadline is reported as `trainer_overdue`. After 8 more rounds its result would be stale, so rounds stop awaiting it.
A clinic's timeouts count only the time for which its process runs, so a pause does not trip them.
