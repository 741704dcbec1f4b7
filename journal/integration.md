# Reaching a clinic from other systems

**Problem.** The API listened on loopback only, with one token. A health record system on another machine could not call it, and a
token that could predict could also download the personal model and make the clinic leave.

| Decision | Alternative | Why |
|---|---|---|
| A second, TLS-only listener | Move the one listener | The operator's commands and `cluster.json` keep plain loopback HTTP, and no configuration can express plain HTTP beyond it. |
| Scoped tokens as hashes in a file, read on every request | A list in the configuration | A revocation must not need a restart, which makes a clinic catch up. The administrator's token skips the read. |
| Each handler declares its scopes and types | A hand-written OpenAPI file | One declaration drives both the check and the document. An undeclared handler is for administrators only. |
| `/healthz` and `/readyz` | One endpoint | A supervisor that restarts on "catching up" would never let a clinic catch up. |
| Metrics that end in `_count` are untyped | Rename all twelve | `promtool` rejects that suffix on gauges but not on untyped metrics. A rename would silence the alerts that operators have copied from the docs. Only `round_deadline_s` had to change. |
| The access log has the route's pattern | The request line | A client can put a note into a query by mistake. |

The Containerfile has not been built: no container engine or base image was available.
