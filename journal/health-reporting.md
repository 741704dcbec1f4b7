# Health reporting

## Problem

Tried as an operator would, `status`, `doctor` and the dashboard were green during real faults: three frozen witnesses showed as
"5 of 5 connected", a network without exports had no alarm, and a rollback left the earlier accuracy on display. After a takeover the
charts were empty, and a clinic's total was 24 contributions against 417 in the ledger.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Totals after a takeover | Every coordinator counts them from the ledger, with a cursor in `dashboard.json`. Records come already decoded from the commit path; only a gap is read from the archive, one 256 KiB page a second. | Copying counters loses what a coordinator merged just before it failed. Reading every record back decodes each round twice. |
| Charts after a takeover | One compressed update a round, in the reply with which a standby follows the ledger, charged as optional bytes. | Timings in the ledger would be kept for ever by five witnesses, and change a stored format. |
| A frozen witness | A call unanswered for 2 s, or silence since its clinic stopped answering. An open dashboard causes a poll, limited to a tenth of the optional bytes. | A standing probe costs bytes while nobody looks. A confirmed read for each refresh uses up an hourly allowance in minutes. |
| The link | Each coordinator announces its own URL. The page keeps the last list, and reads the standby's `/readyz` across origins before it says that one has taken over. | The node-to-node address serves no page, and no node can infer a proxy's address. |
| Accuracy after a rollback | Marked as outdated, and left out of later means. | Measuring without a round needs a new fleet-wide message. |
| Focus and selection | A keyed update of the DOM, with rows sorted by name. | Restoring the focus after a rebuild still lost selected text and the dialog's return target. Sorting by absence moves rows, and a move drops the focus. |
| The encoder | Loaded when the trainer is created. | A readiness check of its files would leave a node that cannot predict. |

## Wrong guesses

- "No export means no notes." The first alarm tested `note_count` alone, and stayed silent when whole directories were removed: a
  clinic keeps its notes in memory while its directory is unreadable. The alarm now covers both cases, and says which one it is.
- Only a screenshot showed that the cohort chart was empty after a takeover: a new epoch learns the clinics' experts in its first
  round, up to an hour later. The last round's counts are now copied too.
- Keeping only the focused row beyond the row limit dropped it as soon as its dialog took the focus. Every shown row now stays.
- `doctor` failed on every healthy standby, because it took the 503 `standby` for a fault.

## Not measured

The cost of the history at 1,200 clinics. It is one dictionary update for each merged contribution, and one encoding of the clinics' table a round.
