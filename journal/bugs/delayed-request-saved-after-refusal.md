# A request that a proxy delayed was saved after a 409

The part that this entry left open was [closed later](../final-refusals.md).

**Found by** a model, in the limits of [an earlier fix](refused-delta-saved-later.md).

**Symptom.** A proxy forwards a request after its retry got 409 at another clinic. It is saved, so the rebased delta counts twice.

**Cause.** A clinic took a request's arrival for the time at which it was sent.

**Fix.** The order is causal. A request with `after_refusal` overrides only the refusal with exactly that sequence, and otherwise gets a 428 that names it. The Python client
always sends the parameter.

**Cost.** Such a client uploads a refused delta twice to have it checked again.

**Rejected.**

| Option | Why not |
|---|---|
| A request identifier in the refusal's record | The caller's second call after a 503 has another identifier than the first, which a proxy may still hold. |
| Any `after_refusal` at or above the sequence | A large constant would override every future refusal. |
| Count equal bytes once across bases | It misses a delta that was trained again, and equal deltas on two bases are two contributions. |
| `after_refusal=0` as the default for every request | It closes the open part. But a client of 0.1.0 could no longer have a new request checked again, as it is promised. |
| That default for requests with a proxy's header, with status 307 | Built and undone. A tester (a model) showed that the client of 0.1.0 then failed for 125 of 923 deltas behind nginx, and that `curl --fail` exited with 0 without a save. |

**Open.** A client without the parameter, behind a proxy. The clinic receives the same bytes at the same time as for a new request, which
[must be saved](false-conflict.md), so no rule at the clinic can keep both promises.

**Tests.** `tests/faults/test_delayed_requests.py` runs on a cluster; each of its delayed requests got 201 before. `tests/known_issues/test_refused_deltas.py` has the open part.

## Why no rule at the clinic closes the open part

Request R has a delta and base that clinic A refuses and clinic B accepts.

| History | The client | The documented outcome |
|---|---|---|
| 1 | Sends R to B's proxy, closes that connection, and gets 409 from A. The proxy forwards R at time t. | R is earlier, so it is not saved. |
| 2 | Gets 409 from A, and then sends R to B's proxy, which forwards it at time t. | R is new, so it is checked again and saved. |

If the proxy keeps its own connection open, every node receives the same bytes at the same times in both, so B decides alike.
Waiting does not help, because the proxy's delay has no bound. Only a further round trip to the client separates them, which is the 428.
A client that knows no such round trip fails in history 2, as the attempt with 307 measured.
