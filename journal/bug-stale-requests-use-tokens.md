# Repeats of stale requests used up a clinic's tokens

**Found by** a tester (a model). After the coordinator lost its disk, 20 deltas on stale bases made valid contributions get 503 until a round closed.

**Cause.** The coordinator answers `catching_up` until it has the history, and the clinic repeated each declaration every second.

**Fix.** Those declarations share one queue. One is repeated at a time, after a delay that doubles up to five minutes. A client's own retry is sent at once.

**Cost.** A waiting declaration may be resolved up to five minutes after the history has arrived.

**Test.** `test_declarations_that_wait_for_the_history_share_one_backoff`. On real processes, the valid delta now gets 201.

**Open.** It still happens intermittently: in 1 of 8 completed cluster runs, the valid delta got 503 for a used-up byte allowance.
That run had the least competition for CPU. In all 8, the 20 stale declarations still waited after 60 s. The cause is not established.
