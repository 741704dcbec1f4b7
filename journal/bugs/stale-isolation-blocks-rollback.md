# A clinic without tokens stayed cut off after its links returned

**Found by** a tester (a model). With hourly rounds, two holders were cut off from their peers while clients sent 64 deltas to each. 45 s after the links returned, a rollback answered 503. It passed only after the next round.

**Cause.** The refused deltas spent the clinics' tokens, and the `Unreachable` report that would have ended their isolation waited for the refill.
[The check of a rollback's holders](rollback-to-unreachable-holders.md) then relied on the stale report.

**Fix.** A report that only removes names is sent without tokens, and overdraws the balance. A report that also adds names is split, and only the addition waits.
Exempting the empty report alone would fail whenever one reported peer stays down.

**Measured.** In one run on a cluster, the rollback answers 200 in about 1 s, and all 10 clinics are ready.

**Cost.** At most 16 such messages, each charged 400 bytes and its names, follow one report that had tokens. The next grant repays them.

**Tests.** `test_a_rollback_commits_once_holders_without_tokens_are_reachable_again` and `test_without_tokens_each_unreachable_peer_is_retracted_once`.
