# False displays of the dashboard

The testers were models.

**Problem.** The page showed "live" or one rising mean while a clinic refused predictions, every export was broken, or the newest model was worse at one clinic. Most of these
displays were derived from a passing signal, such as the last problem or the last 20 events, instead of from a lasting state.

| Display | Decision | Rejected |
|---|---|---|
| Approved against newest | A clinic scores both in its round report. It scores the approved model once for each promotion and test set, and sends nothing more before a promotion. | `evaluate --fleet` on a timer: it fetches and fits the release again, and costs server bytes without an open page. |
| `approval_lost` | A field of the member, until it serves a promotion | A longer expiry: any other problem replaced it. |
| One event for each rollback | The record of the shared parts, which every rollback has once, with a new field for the target round | Dropping equal neighbours, which also dropped a second rollback. |
| The clinic that `promote --clinic` named | The record lists the clinics that were only renumbered. | Comparing releases before and after: it names nobody when a lost approval is renewed. |
| A second takeover | A worker probes the other coordinators. Its script has its own Content-Security-Policy and no token, so the page's policy no longer lists addresses. | Reloading the page when the addresses change, which closes a dialog. |
| Absences after a takeover | Their start times go to the standbys when they change, apart from the rounds' summaries. | Sending every clinic's history again for each absence. |

The ledger's records have no time, so an event has one only at the coordinator that was active. A standby cannot tell a new record from an old one that it is catching up on.
