# A group is reported, checked and stored together

**Problem.** With 1,000 clinics the coordinator handled 8,000 declarations, 24,000 reports and 8,000 records a round one by one. In a profile of `control_plane --clinics 1000 --deployed`, that took 600 of its
main thread's 3,600 ms, and half of the clinics' frames carried reports. [The limit](coordinator-with-masks.md#roofline) allows 4 µs for each step of a contribution, and these steps took 75 µs.

All figures are from a shared 32-core AMD EPYC machine with a load of 25 to 90, where the same code's CPU time varies by a quarter. Counts are exact.

## Design

| Step | Rule | Why no seal waits for it |
|---|---|---|
| A holder collects a group's reports, and sends one `HeldGroup` | The round's opening names a count: four fifths of the group's forecast. Later reports leave promptly. | The coordinator lowers the count when authors are absent or withdraw, and to 0 once four fifths of the clinics have saved. |
| The coordinator buffers the group's messages | Until seven eighths of its awaited authors are confirmed | Nothing is buffered once an eighth of the round's contributions is open. An absent holder, or a declaration that needs an answer, ends the group's buffering. |
| One pass saves what all three holders have confirmed | Three live holders in three domains protect a contribution without its author, so that is checked once. One NumPy call estimates all norms, and the ledger checks the common fields once. | The rest takes the general path in the same flush. |
| The batch stores one `group_saved` entry (format 3) | It takes one sequence for each contribution, and is expanded on reading. | |

Both waits also end after 1 ms for each clinic. That only bounds a receipt's delay, which must stay below the author's timeout. With both limits set to 1 s in a simulated network of 40 clinics, the 12 faults of
`round_tail` took from 0.14 s less to 0.10 s more than without any buffering, with full inclusion.

A group is sealed when its last awaited author is saved. The first complete group used to miss its early seal for good if fewer than five other clinics had saved; it is now tried again.

## Options

| Option | Result |
|---|---|
| Columnar reports, and deferred saves of contributions whose reports were added on arrival | Built first. Saves fell from 347 to 237 ms, but reports rose from 92 to 118 ms: a message had only a few reports, and each cost 4 µs. We had estimated 1 µs, which holds only in the cache. |
| Buffer the messages instead, and handle a group in one go | Kept. A contribution's objects are then created and used once. |
| Wait for the whole group | Groups complete at about the same time, so their work came in one flush just before the seals. Hence seven eighths, and at most 1,500 saves a flush. |
| The holder knows the authors, and reports when all have come | A paused author blocks most groups of 40, and the straggler policy needs to see who has saved. Any rule needs a remainder, and the remainder's frames dominate: 4 to 5 a holder, whatever precedes them (calculated). |
| The last round's count instead of the coordinator's | A holder with fewer authors than before would wait for its timer, on the critical path. It remains the rule for unmasked contributions. |
| Declarations travel with the upload | The declaration also says that the author has fsynced its seeds, which a save with two holders needs. It would remove about one frame for each clinic. |
| One sequence for a whole group | Receipts, `/v1/ledger`, the index of identities and the checker all address a contribution by its sequence. |

The blob's size was first a field of the message. An author that is one of its group's holders has another number of envelopes, so the short path then saved nothing with real clinics. The simulated ones did not show that.

## Measured

Counts in a round of `control_plane --clinics 1000 --deployed`, over rounds 2 to 4 and 2 to 6:

| | Before | 15e9e9e7 | 1c0333a7 |
|---|---|---|---|
| Messages with reports of contributions | 24,000 (calculated) | 6,700 to 7,200 | 4,900 to 6,300 |
| Frames with them | Not counted; the holders' rule is that of 15e9e9e7 | 4,800 to 5,200 | 3,200 to 4,600 |
| Checks of the ledger's rules for saves | 7,500 to 7,900 | 860 to 1,180 | 580 to 1,230 |

CPU seconds of `control_plane --clinics 1200 --rounds 3`, in three alternating runs of each commit and its parent:

| | Parent: all; until the last heads | Commit |
|---|---|---|
| 15e9e9e7: packed reports, the buffer, the stored entry | 3.34 to 3.56; 2.07 to 2.28 | 2.79 to 3.55; 1.65 to 2.15 |
| 1c0333a7: the holders' counts, the short path, cheaper releases | 2.90 to 3.03; 1.62 to 1.78 | 2.72 to 3.28; 1.67 to 1.95 |

The medians fell by 4 and 6% overall, and by 9 and 5% until the last heads. **The ranges overlap, so these runs prove no gain.** The profiles, one run each, show where there is one:

| Milliseconds | Before | After |
|---|---|---|
| Declarations, reports and saves, 1,000 clinics | 600 of 3,600 | 470 of 2,630 (1c0333a7; the total includes other changes) |
| Releases of merged contributions | 101 | 48 |
| Sharing a declaration's repeated fields on arrival, 5,000 clinics: the pass; the arrival | 1,137; 226 | 699; 508 |
| An early seal reads only its own group, 5,000 clinics: finding the sources | 442 | 285 |

The target of 0.8 CPU-seconds is missed.

## What stands in the way

- **The state has objects for each contribution.** The short path still creates a record, a `Pending`, a pin, its reports and a receipt, and updates its author's round: about 20 µs on this machine, mostly cache misses.
  Repair, retries, rollbacks and plans all read those objects, so they would have to move to arrays together.
- **A plan lists every term with its holders.** Seals, plans, their compression and the commit cost about 35 µs for each contribution, more than its save.
- **The remainder.** The last eighth, and groups with an absent holder, take the general path at about three times the cost.
- **The pass is later than the single saves were.** In the benchmark all uploads end together, so the coordinator idles early and is busy at the end. Real uploads have a tail of 0.6 s, in which the pass fits (calculated).
