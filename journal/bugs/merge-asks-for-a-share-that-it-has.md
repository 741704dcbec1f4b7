# A merge asked for the share that it already had

**Found by** a developer (a model), with `python -m benchmarks.round_tail --clinics 30 --domains third-paused`. The other clinics' round took 3.8 to 4.1 s instead of 1.0, and one included only 92.5%.

**Cause.** With an author and two of its holders paused, only a substitute's envelope can supply the missing seed. The coordinator asked the first substitute, which often has the remaining holder's share. The merge waited for its timeout of 2 s, and omitted the batch.

With all three holders paused, the author must send two shares, and nothing asked for the second before that timeout.

**Fix.** It asks a substitute whose share completes the seeds, waits only if there is one, and asks again when a share has arrived. Ten seeds then took 1.9 to 2.5 s, with full inclusion.
Between the two changes, one seed took 3.8 s because some copies to one recipient did not arrive in time. The cause is unknown, and it did not recur after unrelated changes.

**Tests.** `test_merge_asks_for_the_missing_share_when_an_author_and_two_holders_pause` in `tests/deterministic/test_hourly_rounds.py`, and `test_outbound_authors_send_a_second_share_at_once_if_no_holder_is_left`.
