# One limiter for the server's bytes

It replaces the mechanism of [byte-allowance.md](byte-allowance.md). The testers were models.

## Problem

Each caller reserved its own bytes: 25 limits, stored reconnection counts, start delays, packet filters, and flags in TLS server
names. Any path without a reserve broke the promise, and any reserve that ran out locked nodes out until the next round. Twelve known issues had that
cause.

## Options

The built-in model has 840 kB for each clinic and round, or 233 bytes a second with hourly rounds. A handshake with its greetings and close is
3,180 bytes (measured on loopback, OpenSSL 3.0). A round of three clinics uses 46% of its allowance in 0.07 s, and one of six 35%.

| Option | Result |
|---|---|
| A bucket for each link and direction, with a fixed rate | Rejected by calculation. A shared update of 163 kB would take 47 minutes at a quarter of a clinic's rate. Back-to-back rounds would take a deadline each, instead of 0.07 s. |
| A bucket for each process, and a grant for each round | Rejected by calculation. A restarted coordinator is empty, and would need minutes for its Welcomes and most of an hour for the rest of an open round. |
| The same, and the ends pass tokens to each other | Chosen. Whichever end has survived pays. Only clinics gain tokens with time, so the number of standbys does not matter. |
| A further grant for the first new epoch of each round | Rejected: witnesses that restart from one snapshot would repeat it. |
| Keep the level in shared memory across restarts | Not built. It needs a file outside the state directory, and does not survive the reboot that it is for. |

The shares follow from two constraints. Three clinics need a grant of about 50% to aggregate the shared parts in each round. A wait under 60 s needs
a refill of 30%. The buckets get what remains, because their content counts in the worst round too. The grant expires at the close: otherwise a flood between
two rounds and the next grant would fall between the same two closes.

## Wrong guesses

| Guess | What happened | Fix |
|---|---|---|
| A peer gives exactly the requested tokens | With empty buckets, transfers of 43 to 372 bytes cost 272 each, and a recovery timed out for ever | Transfers have at least 1,500 bytes, and timeouts restart while a call waits for tokens |
| A waiting handshake may take the peer's last tokens | It took those of the recovery that it waited for | It has the priority of bulk data |
| Buckets ask when they are low, so they stay full | After a round all were at their reserve, and a restarted clinic got no spare tokens for 6 minutes | The rest of the grant is passed to the clinics at the close |
| A coordinator collects only for itself | The same | It also collects for a clinic's request |
| Calls may get their tokens one by one | Acknowledgements expired after 10 s, and a commit took 105 s or never ended | Calls pay for their answers, and wait until all witnesses' calls are covered |
| A coordinator may fill its bucket at once | Each restart lost it, and 8 restarts of a standby emptied every clinic | A standby and a new process have a small bucket, and a clinic with a session dials others only with spare tokens |
| One debt serves for all commands | 300 handshakes of one key delayed the operator's `invite` by over 300 s | Each key has its own |
| A host with unpaid handshakes may be held | The witnesses at that address waited too | Only ClientHellos that offer the same protocol are held |
| A probe may be postponed by any time | A delay under half a tick made the detector loop | One tick is added |

## Costs

| Case | Before | After |
|---|---|---|
| Round time p99, back to back, 8 clinics, 6 rounds, three alternating runs on a busy machine | 0.12 to 0.28 s | 0.10 to 0.27 s |
| Server bytes of those rounds | 25% to 38% of the allowance | The same |
| One clinic restarts with its disk, built-in model, hourly (simulated) | A tenth of its downtime, up to 64 s | 52 s |
| The same with real processes, from the kill, one run | Not measured | 55.6 s; with 20 MB experts 3.7 s, of which the process's start took 3.5 s |
| The same with an empty disk (simulated) | Up to 3.2 minutes | 52 s |
| Coordinator restarts without a wait, in one round | About 10 | 2 or 3, at about 22 kB a clinic each; 10 minutes regain one |
| All nodes restart, 3 clinics that hold 400 blobs each, hourly (simulated) | Seconds after a short downtime | 13 minutes, of which the Hello takes 5 |

The last row is the price of storing nothing. A Hello that lists its blobs later would halve it, but the coordinator treats a Hello's list as complete.
`cluster up` renews the clinics' certificates, so a local cluster does not pay it.

## What the bound does not cover

- A network whose every node restarts from one snapshot opens the same round again, and each opening has a grant.
- A new certificate yields one more bucket, to handshakes and sessions only. Each coordinator process lends each key 48 KiB for commands.
- Strangers' connections, which no node can prevent.
- A clinic whose `round_interval_s` is below the coordinator's, and that loses its disk at every start, refills too fast until its Welcome.

The simulation's handshake was 4,400 bytes, counted even if the server was paused. It is now the measured size, and only the ClientHello without an answer.

## The shares and the waits in 0.4.0

`transport/limiter.py` enforces it. A sender pays a token for each byte, and waits while it has none. The two ends of a connection pass tokens
to each other on request, so a restarted coordinator works on the clinics' tokens, and a restarted clinic on the others'. A process that is stopped passes its own on. A new one starts
with none, and only the ledger counts grants, so no restart loop, old disk or lost disk resets the limit.

A network is *slow* below 1,600 bytes of allowance a clinic and second, like the built-in model with hourly rounds. Its grant is then what a round of three
clinics needs, and the buckets and the grants to epochs divide the rest.

| Share of the allowance | Not slow | Slow, under 600 kB | Built-in default | Slow, with small shared parts |
|---|---|---|---|---|
| The clinics' buckets gain, in a period | 30% | 33% | 36% | 36% |
| The clinics' buckets hold at most; the coordinators' | 11%; 3% | 7%; 3% | 12.5%; 1% | 29%; 1% |
| A round's grant, once its opening is committed. The rest fills the buckets at the close. | 56% | 50% | 38% | 20% |
| Grants in a period, to epochs that start with low buckets or an open round | None | 2 x 3.5% | 2 x 6.3% | 4 x 3.5% |

| When tokens run short | What happens |
|---|---|
| Probes | They go first, slow down to the idle rate, and pay for their answers. An empty bucket makes no node look absent. |
| Round messages, commits, operators' commands | They wait, and are never refused for bytes. A command prints the wait, and status has it as `token_wait_s`. |
| `doctor`, `invite`, renewals | Each key may borrow 72 KiB, and `doctor` 48 KiB of them. Its next request waits until spare tokens have repaid the excess. |
| Shared parts, ledger backlogs | They wait behind those. A snapshot whose copies do not fit in a round is postponed. A round without room for an aggregation counts the problem `shared_update_declined`. |
| API contributions, history copies, [confirmations](../docs/protocol.md#confirmed-reads) for pollers | They use only spare tokens, never a round's. A contribution that would wait over 2 s gets 503 with the time to retry. Contributions and confirmations also get occasional turns. |
| Repair for a holder that is only silent | It waits, unless the open round may need the copy. |
| A standby's connections | They wait for the session, and for spare tokens. |
| A coordinator that restarts in a loop | Clinics start their handshakes once it has run 1.5 times as long as its predecessors. |

A new process earns only its ClientHello, which says when it will have the rest of the handshake. The coordinator pays that rest, or without tokens answers after that time, which
`init` prints. In the first minutes of a certificate both waits are shorter: its processes share one further bucket.
