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
