# Fault tests on real processes

**Problem.** "After saved, before merged" lasts a fraction of a second, and a crash point must be armed on the one node
that will play the role. The tests have to hit both on two loaded cores, without asserting on time.

| Option | Result |
|---|---|
| `--no-train` with free-running rounds | Not tried beyond the API tests: a merge can overtake the fault, and idle rounds are a second apart. |
| A long `--round-interval`, ended by restarting the coordinator | Rejected on reading: the restart rebuilds the soft state whose staleness is under test. |
| A trainer that blocks in `select_experts` until the test allows the round | Chosen. A round takes 0.1 to 0.4 s on demand, and a crash case about 2 s, most of it Python's start-up. |

Roles are learned, not guessed. Placement is stable, so one earlier contribution names the holders, the head's holders are
the roots, and the first holder is the one whose sent bytes rose. A leaf reducer is asked only for four or more
contributions that a root lacks, so the root itself contributes on four bases.

The deadline is 240 s and every wait 45 to 60 s. That turns "the round waited for a dead node" into a failure with no
assertion on speed.

## Bugs found

| Bug | Fix | Test |
|---|---|---|
| Four deltas just under the magnitude limit were saved, but their sum exceeded it, so their lineage never merged again. | Sums have a higher limit than contributions. | `test_largest_accepted_deltas_do_not_block_their_lineage` |
| A head holder without peer links failed first in every plan, and its report excluded healthy contributions: 3 of 6 lineages stayed unmerged. | Exclusion needs two roots' reports. | `test_head_holder_without_peer_links_delays_no_merge` |
| When a step was gone, each retry learned it again from the head, so the clinic never fetched the full weights and answered 503. | A failed step falls through to the full download. | `test_unknown_step_is_replaced_by_a_full_download` |
| A clinic restarted with a larger disk limit was still avoided for 30 s. | A new process clears the backoff. | `test_full_disks_refuse_new_work_and_keep_what_is_saved` (33 s before, 5 s after) |
| With peer links cut, each waiting contribution asked the coordinator every 8 s: 3.4 kB/s measured on 7 clinics, or 12 MB an hourly round against an allowance of 5.9 MB. | A blocked clinic asks once per two probe intervals. | `test_blocked_authors_stay_in_the_allowance_of_a_long_round` |
| A zeroed page in the coordinator's database stopped it at every start. A flipped bit was never repaired, because the stored hash column was trusted. | The batches that recovery reads are hashed at start. | `test_damaged_ledger_copy_is_not_believed` |
| A holder with a hung disk answered probes, so no author ever turned to the next holder. | A write that overruns its timeout is refused like a full disk. | `test_holder_with_a_hung_disk_is_hedged` |

Three bugs that other runs found have their regression tests here too: an API author that lost its cohort on a restart, a
commit whose acknowledgements were lost, and a short partition of the coordinator that deferred every lineage.

## Do the tests detect anything?

Each of these changes to a copy of the source failed the test aimed at it: no floors after a restart; a plain majority at
recovery; steps 5% too large; counting a disconnected holder's report; keeping reports across a restart; 9 upload slots in
place of 2; a witness that forgets its promise. Removing only the epoch comparison from the witness's append was not
detected, because the old coordinator learns of the takeover from the promise that precedes any append on a new connection.

## Wrong guesses

- The author crash tests were expected to expose the lost cohort. They did not: the client's retry makes the new process
  follow the expert. It needed a test with no request after the restart.
- The gate first blocked in the prefetch call for the next round, after the selection had been read, so every script change
  took effect a round late.
- One contribution with coefficient 1 re-encodes exactly, so its remainder is the same all-zero blob for every expert. The
  garbage collection test took that for a missing blob, and the disk loss test needs two contributions to have a remainder.
- The first download test throttled the holders after the merge by restarting them. No throttled holder sent the blob,
  most likely because repair had moved the head meanwhile. The links are now shaped from the start.
- The clinics' `test.csv` made them load and refresh experts that no test had asked for, so in one run the readers of the
  upload slot test already had the version. The tracer cluster now has no test notes.
- A log line was the proof of a reconnection, but the clinic does not repeat an equal message. The tests now compare sockets.
- The weight check first used the deltas as submitted. A trainer repeats its tracer, so its `int4` error adds up over
  the rounds: 5 merges gave 0.34 tracer norms, and with the remainder exceeded the limit of 0.35. The check now uses the
  encoded deltas, as the protocol specifies, which leaves only the remainder and allows a limit of 0.2.
- The download test next used the author as its reader. Under `float32` the step of a merge of one contribution is that
  contribution, so the author downloaded nothing whenever it still had its copy. Another clinic now reads.
