# The dashboard's data and its token

## Data

`GET /v1/rounds` has one result per clinic and round: 76,800 for 1,200 clinics and 64 rounds, which a page would fetch and
parse on every load. The coordinator now reduces each round once and caches that, and sends live clinics as bare names. The
answer is under 40 kB at that size (a test checks it), so the page needs no incremental state and polls the whole of it.

The first version read the fleet, waited for the ledger's commit, and then read the status. The first screenshot showed
"195 live" above a grid of 194. Both are now read before the wait.

## Rendering

The page builds four SVG charts and one grid with DOM calls. A charting library would have to be vendored, since the page
may not use the internet. Clinics word their own problem reports, so no string is ever parsed as markup, and a content
security policy forbids inline scripts as a second barrier.

## Token

| Option | Why not, or why |
|---|---|
| A query parameter | It reaches proxies' logs and the browser's history. |
| A cookie | Cookies ignore ports, so every other local server would receive it, and `revoke` would need CSRF protection. |
| The URL fragment or a prompt, kept in `sessionStorage` | Chosen. The fragment is never sent, and the page removes it from the address bar. |

The launcher prints the fragment only to a terminal, because its output is often redirected to a world-readable log.

## What an operator could not see

| Fault | Choice |
|---|---|
| A broken export was an event: lost in a coordinator restart, and never cleared. A missing or empty one was no event at all. | The clinic reports a state in every session and on every change, and polls its exports between rounds too. Only the kind of fault leaves the clinic. |
| Pausing the least accurate clinics raised the mean. | Each clinic counts with its latest accuracy. A mean over the clinics present in every round would shrink to nobody. |
| Charts were empty after a restart. | One JSON file in the state directory. The ledger would carry it to a standby, but every witness would keep it for ever. |
| Lost witnesses had no clinic's name. | Clinics say which witness they host, and the file remembers it, because a coordinator without a majority has no sessions. |
| A frozen coordinator looked live until the request timed out. | A timer on the age of the last answer. |

The tests moved from dumping the page once to Playwright, because every one of these is a sequence of steps.

## The panels in 0.4.0

| Panel | Shows |
|---|---|
| Alarm | That training has stopped, with the clinics whose witnesses are missing or frozen; that no clinic has a readable export; or that the page is stale, 3 s after the coordinator's last answer. Without a majority of the witnesses every tile is marked as unconfirmed, and after 30 s a scoped token gets only the alarm. |
| Round time | Seconds until the median and the 99th-percentile clinic served its merges. A clinic that never did is counted as unfinished; a clinic that was paused and then finished is included. |
| Accuracy | The mean of each clinic's latest accuracy on its `test.csv`, so that an absence does not move it, and how many the round measured. A clinic without test notes leaves the mean. After a rollback it is marked as outdated, until a round measures it again. |
| Clinics that need attention | The cause and what to do, for a clinic that is absent, has lost its approved model, had a problem in this round or the last, or whose export is missing, empty or unreadable, or has invalid rows or an incompatible column. The first 8 are shown, and a button counts the rest. |
| Releases | How many clinics serve each release, and which do not serve their promoted one yet. For each clinic, the accuracy and under-triage of its approved and of the newest model on its `test.csv`, from the last round. A difference of over 2 points is marked as worse. Under-triage needs 5 urgent test notes. The table has 50 clinics, those that need attention first; any other has these figures in its details. |
| Events | The last 20 pauses, releases, promotions, rollbacks, revocations, losses, restarts and takeovers, from the ledger. An event has a time if this coordinator was active then. |

The page polls `GET /v1/overview` every second. With 1,200 clinics and 64 rounds that answer is under 40 kB, plus about
200 bytes per flagged clinic and 10 kB for the releases. The charts cover the last 64 rounds, which each coordinator keeps in `dashboard.json` in its state
directory; Prometheus keeps more. While a page is open, the coordinator polls the witnesses every 2 s, or as often as a tenth of its spare bytes allows.
