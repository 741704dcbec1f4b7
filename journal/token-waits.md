# Where a small network's tokens went

It amends [byte-limiter.md](byte-limiter.md) and [restart-tokens.md](restart-tokens.md). The testers were models.

## Problem

With the built-in model and hourly rounds, a clinic has 840 kB a round. Three clinics used 1.19 MB of a grant of 1.26 MB, so their buckets held only 6%,
one run in five had rounds of 45 s, and each restart of a clinic took 57 s. A count of every frame, and the sum of all buckets, showed these causes.

| Cause | Change | Its own effect |
|---|---|---|
| Five vectors for three updates: two unmaskers each sent a mask sum beside their update | Without room for a substitute, an unmasker subtracts its own masked update from its answer. The coordinator could compute the same, so it learns nothing new. | Rounds 2 to 4 of three real clinics with a standby use 0.82 to 0.84 MB, and round 5 0.69 MB. The grant falls from 50% to 38%, and buckets and epochs get 25% instead of 13%. |
| Tokens were discarded: a request for a refill was answered after another source had filled the bucket | The excess is sent back | Four simulated clinics had 222 kB after a round, and now 329 kB. Nine restarts of the coordinator take 4 s each; the last three took 15, 24 and 108 s. |
| A clinic asked for half a reserve beyond its upload, from a grant that had no room for it | It asks for 3 kB at most | With low buckets, three clinics no longer lose the shared step |
| The new weights waited for tokens after their round had closed, and the next round, whose grant would pay, waited for them | The upload ends with the round | No round opened for over 200 s |
| A restarted clinic earned a whole handshake while the others had full buckets | It earns only the ClientHello, and an ALPN name says when it will have the rest. The coordinator pays, or holds the ClientHello that long. | 57 s become under 15 s (simulated). A restart of all nodes is unchanged. |
| A stopped process discarded its bucket, and the others keep half of their reserves | It passes its tokens on | The rolling restarts of the upgrade from the first release took 1, 1, 20, 20, 38, 35 and over 60 s, and now 3 s each |
| A dial that timed out for lack of tokens made its address look unreachable, so the next tokens went to the standby | Not while another connection to it is open | With 200 kB a clinic, six simulated restart loops were over after 1,160 to 1,480 s, and now 500 to 840 s |

Another ALPN name has four digits of the client's key, so a flood of handshakes holds only that key, and not its address. `doctor` leaves its key 24 KiB of credit for a renewal.

## Options not taken

| Option | Reason (calculated) |
|---|---|
| 8,192 buckets in an expert | 2.6 times the allowance, but 45% more upload at every clinic of every size of network, and nothing for existing networks. Routed experts would train only half of those weights. |
| The new weights as a difference from their parent | Only 3.5% of the allowance is certain, for a further kind of blob |
| Peers add the updates | The coordinator would move one vector, but one clinic would download up to 256, and outbound-only authors need a path to it |
| A stored bucket, released on a logarithmic scale | Needs a write every few seconds, and yields little after a downtime of half a minute |
| The coordinator refuses an unpaid ClientHello | The wasted one makes a restart of all nodes take 68 s |

## Wrong guesses

| Guess | What happened |
|---|---|
| The shares were too small | Up to half of each epoch's grant was discarded. Each earlier division of the shares had only moved that loss. |
| An update fits if its vectors do | The weights and the control frames then lacked their tokens, and the round lost both its grant and its step |
| The coordinator pays a handshake from its spare tokens | Pollers keep those at zero |
| Four grants of 3.5% are better than two of 6% | After a restart of all nodes, one did not cover the upgrade's rolling restarts |
| Each of a process's connections may send an early ClientHello | The second took the tokens that the first had promised |

## What remains

With every bucket at zero, a promotion of five clinics needs 30 kB of messages, which is 72 s of their refill. It took 231 s, because requests for tokens were 42% of its bytes.
With the final shares, six restarts of a coordinator in a row take 4 s each for four simulated clinics. The next five take 8 to 57 s, because the clinics suspect a loop, and the twelfth 200 s.
Witnesses that lag by several allowances cannot catch up through the coordinator within one; they would have to copy from each other.

The limiter still has callers, for work that is better skipped than queued: confirmations for pollers, history copies, repair and the shared sample. A queue cannot make that choice.

## API deltas between fast rounds

With back-to-back rounds of 0.2 s, a repeated API delta once got 503 after 8 s. Each round's shared update takes the bucket to half of its reserve, and an optional message needs 60% of it. The close refills the bucket, but
the next upload follows within milliseconds, and a timer's retry rarely fell between the two. A round's opening now sends the waiting messages. In ten runs, the slowest answer took 0.27 s instead of 1.4 s.

## What the promise forces, in 0.5.0

The shares add up to the whole allowance. Once the grants and the buckets are spent, the refill is all that P3 leaves for the rest of the period, and a new process must assume that they are.
A wait is therefore at least its bytes over the refill. Lending from later in the period would stop the probes then. The waits are simulated, and the bytes counted from outside.

| Case | Bytes | Least wait | Before | Now |
|---|---|---|---|---|
| Any number of a coordinator's restarts | 17 kB a clinic | 73 s each at the whole allowance's rate, without any round | | A limit |
| A takeover by a standby that lags by 40% of an allowance | 562 kB | 161 s | | 274 s; a limit |
| A round that needs two such witnesses | Twice that | 321 s | | 646 s, because the standby gets its backlog too; a limit |
| A takeover that needs all three | 1.2 allowances | 482 s | | 790 s; a limit |
| The fifth model change in a row | 30 kB a clinic, of which three handshakes were 10 | None | 375 s | 40 s, with one handshake |
| A promotion with empty buckets | 17 to 30 kB | 40 to 72 s | 212 s | 165 s; open |
| A stale delta at a wiped coordinator, after a flood | A history of about 170 kB | 290 s | Over 900 s | The same while its client retries each second, which leaves the history 15% of the refill; open |

A promotion's calls each waited for the tokens of a handshake whenever the coordinator had asked for any, so they came one by one, with a commit each. What remains is the requests for tokens and the probes, at about 60% of the bytes.
A standby's dial also took tokens that a peer had asked for: after 20 restarts with 200 kB a clinic, the last session opened after 1,272 s, and now 1,021 s.

**The skipped shared step.** A coordinator without the shared parts sized its sample only once it had loaded them, but only the round's grant could pay for that. The size depends on no weight, so the load now runs while the clinics train.
Our first version loaded only inside rounds. A new network's first round then paid what its set-up allowance could have, and three clinics lacked 45 kB after the next takeover, so a load also starts early whenever the tokens are there.
Three clinics still need about 150 kB from their buckets for it. With less, the step fails at the round's deadline.
