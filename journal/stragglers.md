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
