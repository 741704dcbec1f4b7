# `revoke` and `leave` give up no last copy

## Problem

Testers, which are models, lost a release through one of these commands in five ways. Each fix added a condition, and left the next gap.

| The command relied on | Earlier fix | Gap that remained |
|---|---|---|
| Nothing: it forgot the clinic's pins before repair had copied them | Exclude the clinic, and wait for repair | After 20 s of silence it was revoked with its last copies. The exclusion was only in memory. |
| The idle lease of an offline holder | Ask each other holder | `leave` needed the same fix again. |
| Holders of record only, so `leave` took a third copy that was the last readable one | Count every reporter | |
| A clinic that the same command revoked next | `other_names` | The exclusions were separate requests. |
| A damaged copy, in 4 of 4 runs | Verify a blob that has one other copy | It counted after 10 s without an answer. Two other copies were never read, and `leave` read none. |

## Decision

One rule in `coordinator/core/departures.py` serves both commands: a key is revoked when each blob of the clinic has a copy that another eligible
clinic has read and hashed, in its current session. Every other holder is asked at once, and the first answer counts, so one hung disk delays nothing.

The two timeouts existed so that a stolen key could not stay valid. Without them the wait is unbounded, so the exclusion became the ledger record
`clinic_excluded`. It outlasts a takeover, the core completes the revocation without the command, and the clinic gets no head meanwhile.

| Option | Why not |
|---|---|
| A longer timeout | The same loss, later. |
| Revoke at once, and keep a second key for repair | Peers would need a second authorisation rule for a machine that is not trusted. |
| Verify only blobs with one other copy | Two damaged copies pass, and the count changes during the wait. |

**Cost.** The other holders read what the clinic holds, and each gets the digests once. During the wait, peers accept [only its copies](bugs/stale-credentials.md) from the key. If a destroyed clinic had
the only copy, the operator must add `--discard-copies`.

## Two suspicions from reading the code

Both were real, and are reproduced in the state machine.

- `leave` waited forever as the author or a holder of a contribution without any copy, which can be neither merged nor repaired. It now waits only
  for blobs that may have a copy.
- A release whose weights equal an earlier one's replaced that release's entry. After a merge with a zero step the package differs, so the earlier
  blobs were released whether or not the new ones survived. The record now lists the entries that stay, unless their copies are lost. The later
  release then restores the earlier one's remainder. Separate entries would avoid that, but need a migration of the ledger's state.

**Tests.** `tests/coordinator/test_last_copies.py`, and `tests/faults/test_revocation_with_damage.py` on a cluster.
