# Repeats of stale requests used up a clinic's tokens

**Found by** a tester (a model). After the coordinator lost its disk, 20 deltas on stale bases made valid contributions get 503 until a round closed.

**Cause.** The coordinator answers `catching_up` until it has the history, and the clinic repeated each declaration every second.

**Fix.** Those declarations share one queue. One is repeated at a time, after a delay that doubles up to five minutes. A client's own retry is sent at once.

**Cost.** A waiting declaration may be resolved up to five minutes after the history has arrived.

**Test.** `test_declarations_that_wait_for_the_history_share_one_backoff`. On real processes, the valid delta now gets 201.

## The history's download used the same bytes

**Found by** a developer (a model): in 1 of 8 cluster runs after that fix, the valid delta still got 503.

**Cause.** A source leaves as much as it has used, which is nothing before its first page, so that page took all available bytes. It also
preceded the clinics' reconnections. In an instrumented cluster run, which passed, 807 kB were optional after the recovery. The first page took
231 kB and the reconnections 313 kB, which left 253 kB. The clinic drew 54 kB for 21 declarations and their repeats; its first tokens are 13 kB.
The recovery's own read varies with the batches since the last snapshot. The failed run had no such trace, but the simulation gives its
symptom when fewer bytes are left.

The declarations still wait after 60 s because the history of 120 rounds does not fit in the optional bytes of that round.

**Fix.** Until the epoch's first refill, the download leaves the unmetered part of `epoch_bytes`, and twice all clinics' first tokens.
Copies to witnesses and standbys are unchanged, because they restore redundancy.

**Cost.** With few optional bytes, the download may start only after the next round. Reads of old records and stale deltas wait for it.

**Test.** `test_history_download_leaves_tokens_for_a_valid_delta_after_stale_ones`. The one cluster run with the fix got 201. One simulated run each:

| Optional bytes at the disk loss | Left after it, and the valid delta, before | With the fix |
|---|---|---|
| 400 kB | -61 kB, 503 | 77 kB, saved |
| 350 kB | -59 kB, 503 | 27 kB, 503 |
| 200 kB | -144 kB, 503 | -123 kB, 503 |

In the last two rows nothing is downloaded: the recovery and the reconnections alone leave less than the stale declarations cost.

## A reserve for valid deltas

**Fix.** A declaration waits once the balance is down to 6 kB, or half of a smaller grant, if its base is over 8 numbers behind the served version, or at or below one that got `stale_base`.
With 200 kB, the valid delta is now saved (`test_stale_deltas_leave_some_of_the_first_tokens_for_a_valid_delta`).

**Cost.** While no tokens are granted, a late retry of a saved delta gets 503 up to three requests earlier.

**Open.** Concurrent deltas on a base that a rollback has just withdrawn, or on an unknown one, are sent before any refusal. `RequestLimit` would need the heads, with their
`rollback_version`, which was not tested. `tests/known_issues/test_stale_declarations.py` shows it.
