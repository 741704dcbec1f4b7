# Enrolment, and the witnesses' bootstrap

## Problem

An invitation must be single-use across coordinator replacements, so its use is a ledger record. But the ledger runs
on witnesses, which run inside clinics, which must enrol first. The same cycle returns later: a starting coordinator
needs all three of three witnesses, so if one is destroyed, the ledger cannot record its replacement.

## Options for the founding witnesses

| Option | Cost |
|---|---|
| `init` writes complete bundles for five clinics | Their clinic keys are not made on site, and a bundle can be used twice. |
| The token carries the witness's key | The token stays a credential after its use and its expiry. |
| `join` runs a temporary witness until the ledger starts | Four sites must run `join` at the same time. |
| **The listener hands over the key, and writes a claim beside the CA's key** | Until the ledger starts, single use rests on one machine's disk. |

Only the last was built. Claims move into the ledger when it runs. `invite --recover` uses the same path for a lost
witness. It is a separate flag, because otherwise every used witness token could be replayed against a coordinator
that has not yet recovered the ledger.
The listener [no longer hands over a key](bugs/founding-keys-sent.md), and [identifiers have replaced the claims and cutoffs](#identifiers-instead-of-times).

## Tokens

A stored list of tokens would have to reach every standby. Tokens are instead authenticated with a key derived from
the CA's, so `invite` works offline. A token
holds the whole CA certificate (about 520 characters in all) instead of its hash, so `join` uses ordinary TLS
verification and never an unverified first request. Every clinic has a certificate from that CA, so the client also
checks the coordinator role before it sends the token.

## Withdrawal

At first an unused token could not be withdrawn, because nothing records it. A leaked one stayed valid for a week, and
a spare token let a revoked name enrol again.

| Option | Cost |
|---|---|
| A list of withdrawn identifiers | The operator may no longer have the token, and a standby does not know what the lost machine issued. |
| A time in `node_revoked` | It needs the ledger. Founding tokens, which hand over a witness's key, are in transit before the ledger runs. `invite` could not withdraw anything offline. |
| **A cutoff time per name, in a file beside the CA's key that is synchronised with the ledger** | About 25 bytes per name in each snapshot (calculated), and the coordinators' clocks must roughly agree. |

Only the last was built. The file also tells `revoke` an invited name from a mistyped one: a `revoke` that accepted any
name would report success for a typo while a stolen machine stayed a member.

At first a standby without a running ledger read only its own file, which it updates only while active. It handed out a founding key for a
token that the coordinator had withdrawn, and ignored withdrawals in its own copy of the ledger. It now reads that copy too, and refuses a
witness's token that is newer than its file. The cost is a second `invite` if the issuing machine is lost while the ledger is down. Copying the
followed cutoffs into a standby's file was rejected: it would accept more tokens whose withdrawal it can miss. Refusing every token without the
ledger is impossible, because these tokens are what starts it.

## Identifiers instead of times

The cutoffs and claims above lived beside the CA's key, so every standby and backup had them, and wall clocks merged them with the ledger. Testers, which are
models, found about twenty bugs in that. Five stayed open:

| Bug | Cause | Now |
|---|---|---|
| A standby without the ledger honoured a withdrawn witness invitation | Its copy of the cutoff file had the issue, and not the withdrawal | Only the issuing machine's `state` has an offline invitation |
| A restored clinic deleted a new API token | A cutoff from a fast clock was later than the token | Revocations name identifiers, and merging is a set union |
| `serve` accepted a backup's revoked token | It read only the restored file | It accepts only the tokens that `state` lists as confirmed |
| A restored coordinator refused a former witness host | Only the ledger knew of the revocation | The host records it in `witness.revoked` |
| `doctor` named no remedy on that host | It passed the refusal on | It names the table to delete |

Earlier entries of this journal called the first three impossible to fix, because a restored machine has the same files whether or not a revocation followed.
That holds only if the backup must honour the credential. Keeping it in `state`, and failing closed without it, removes the premise. The cost is a second `invite`
if a token was issued before the outage, and a new token or `--token-file` for `serve` on a restored directory.

| Option for founding and recovery | Why not |
|---|---|
| Foreground commands that keep invitations in memory | `invite` before `coordinator run`, or a restart between `invite` and `join`, would stop working. A roster's tokens travel for days. |
| The invitation's identifier in the certificate | No file and no exchange between coordinators, but an abandoned replacement could take the witness at any start for 90 days. |
| **A file in `state`, emptied once the ledger has decided it** | Built. |

Only the last was built. Two machines can still change one name without seeing each other. An entry therefore has the sequence of its machine's copy of the ledger, and
an invitation is void if the ledger changed the name later. That test cannot apply to a recovery, whose machine may have no copy. So a `join` replaces a witness's key only
at a start, and only if that key is not connected. This also replaced the provisional keys and the deferred revocations: no late entry can revoke a voter.

**Limits.** A copy of `state` honours its tokens until it reaches the ledger, and so does a machine that was off while another ran the ledger. If that machine then starts
the ledger while the witness's present host is off, its unrevoked `join` takes the witness. Without a clock, that is the same history as a recovery.
[The sequence now decides](bugs/stale-credentials.md) for a machine with a copy of the ledger, and a token that only a backup has is revoked.

**Wrong guesses.**

- The source was expected to shrink by 600 lines, and grew by about 300. The bootstrap cycle needs its file under any design that keeps `invite` offline. The conversion of
  released state, the confirmed tokens and the former host's marker are new.
- The file's first lock was on the state directory, which the running node holds.
- A former host kept its witness's certificate, which it cannot renew, so by the code it could not have restarted after the expiry. It now starts without that witness.

**Tests.** `tests/enrolment`, and `tests/upgrade/test_released_credentials.py` for the state of 0.1.0 and 0.2.1.

## Renewal

Renewal keeps the key. A new key would need a ledger record per node and renewal, and an atomic change of two files.
Renewal starts at half of the lifetime, so a clinic can be off for 45 days at any point.

## Wrong guesses

- With its defaults, `init` refused its own model: it sized the byte allowance for three clinics, and the built-in
  model fitted only from five. The tests used a synthetic model; following the deployment guide in network
  namespaces found it. `init` now assumes as many clinics as witnesses.
- uvloop's `connect_accepted_socket` returns its TLS protocol, where asyncio returns the application's. Each
  connection's task failed after the handshake, but requests were still answered, so every test passed while the
  connection limit and timeout did nothing. Deployment tests now fail on any logged traceback.
- The runbook's cure for expired certificates had never been run. On a witness's clinic it failed with `name_in_use`,
  because `join` always made a new witness key. It now offers the existing key first.
- A test expected every flipped bit of a signing request to be refused, and one flip was not. Such a request still
  carries a valid signature by its own key, so the test now substitutes another key instead.
